package dev.quorate.testkit.fault.inprocess;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.history.HistoryClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Steps the wall clock of one JVM. All Java code, the JDK's included, reads that clock through two
 * native methods; the agent adds {@link ClockOffset} to the result at every call site. The
 * monotonic clock is unaffected, as in a real step.
 */
public final class ClockStepAgent {
  private static final String JAR_NAME = "clock-step-agent.jar";
  private static final String OFFSET_CLASS = "dev/quorate/testkit/fault/inprocess/ClockOffset";
  private static final long MAX_READING_ERROR_MS = 5_000;

  /** The method of {@link ClockOffset} to apply, by the native method that reads the clock. */
  private static final Map<String, String> SHIFT_METHODS =
      Map.of(
          "java/lang/System.currentTimeMillis", "shiftMilliseconds",
          "jdk/internal/misc/VM.getNanoTimeAdjustment", "shiftNanoseconds");

  private ClockStepAgent() {}

  /** Writes the agent's jar into {@code directory} and returns the JVM options that load it. */
  public static synchronized List<String> createJvmOptions(Path directory) {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Premain-Class", ClockStepAgent.class.getName());
    attributes.putValue("Can-Retransform-Classes", "true");
    Path jarFile = directory.resolve(JAR_NAME);
    List<String> jvmOptions = List.of("-Xbootclasspath/a:" + jarFile, "-javaagent:" + jarFile);
    if (jarFile.toFile().length() > 0) {
      // Another JVM may be reading it.
      return jvmOptions;
    }
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest);
        InputStream offsetClass =
            requireNonNull(
                ClockStepAgent.class.getResourceAsStream("/" + OFFSET_CLASS + ".class"))) {
      jar.putNextEntry(new JarEntry(OFFSET_CLASS + ".class"));
      offsetClass.transferTo(jar);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + jarFile, e);
    }
    return jvmOptions;
  }

  /** Called by the JVM before {@code main}. */
  public static void premain(@Nullable String options, Instrumentation instrumentation)
      throws UnmodifiableClassException {
    ClockOffset.setOffsetMs(0);
    instrumentation.addTransformer(new CallSiteTransformer(), true);
    instrumentation.retransformClasses(
        Arrays.stream(instrumentation.getAllLoadedClasses())
            .filter(instrumentation::isModifiableClass)
            .toArray(Class<?>[]::new));
  }

  /** Sets this JVM's wall clock to real time plus {@code offsetMs}, and verifies the effect. */
  public static synchronized void stepClock(long offsetMs) {
    ClockOffset.setOffsetMs(0);
    // The history's clock calibrates itself at its first use, which must precede the step.
    var _ = HistoryClock.getTimeUs();
    long expectedTimeMs = System.currentTimeMillis() + offsetMs;
    ClockOffset.setOffsetMs(offsetMs);
    for (long timeMs : List.of(System.currentTimeMillis(), Instant.now().toEpochMilli())) {
      if (timeMs < expectedTimeMs || timeMs > expectedTimeMs + MAX_READING_ERROR_MS) {
        throw new IllegalStateException(
            "the clock reads " + timeMs + " after a step to " + expectedTimeMs);
      }
    }
  }

  private static final class CallSiteTransformer implements ClassFileTransformer {
    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String className,
        @Nullable Class<?> redefinedClass,
        @Nullable ProtectionDomain domain,
        byte[] classBytes) {
      String content = new String(classBytes, ISO_8859_1);
      if (!content.contains("currentTimeMillis") && !content.contains("getNanoTimeAdjustment")) {
        return null;
      }
      ClassFile classFile =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())));
      return classFile.transformClass(
          classFile.parse(classBytes),
          ClassTransform.transformingMethodBodies(CallSiteTransformer::shiftClockReading));
    }

    private static void shiftClockReading(CodeBuilder code, CodeElement element) {
      code.with(element);
      if (element instanceof InvokeInstruction call) {
        String shiftMethod =
            SHIFT_METHODS.get(call.owner().asInternalName() + "." + call.name().stringValue());
        if (shiftMethod != null) {
          code.invokestatic(
              ClassDesc.ofInternalName(OFFSET_CLASS),
              shiftMethod,
              MethodTypeDesc.of(CD_long, CD_long));
        }
      }
    }
  }
}
