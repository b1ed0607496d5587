# The command line misread or passed on text

**Found by** a model that tested the real system (input/07, 08, 12 and 13).

**Symptom.** Without a UTF-8 locale, a committed business key was reported as unused. The status printed a service's escape sequences. `--zones "a, a, b"` made three zones, and a second line of `QUORATE_JAVA_OPTIONS` was ignored.

**Cause.** Each took its text as it came.

**Fix.** The launcher replaces an ASCII locale and reads every line, the commands strip zones, and problems, declarations and recorded rows are sanitized. Zones in node files stay as they are, because they determine the founding placement of existing clusters.

**Test.** `ClusterCommandsTest.launcherReadsEveryLineOfItsOptionsAndDecodesUtf8InTheAsciiLocale` and `spacesAroundZonesCreateNoOtherZone`. Only the script covers the status.
