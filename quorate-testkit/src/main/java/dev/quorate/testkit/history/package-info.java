/**
 * The saved evidence of a run: what initiators sent and received, what phase two delivered, and
 * what each database held after the drain. {@link dev.quorate.testkit.history.History} reads it.
 *
 * <p>A history is a directory of append-only files with unique names, so the histories of several
 * machines merge by copying their files into one directory.
 */
@NullMarked
package dev.quorate.testkit.history;

import org.jspecify.annotations.NullMarked;
