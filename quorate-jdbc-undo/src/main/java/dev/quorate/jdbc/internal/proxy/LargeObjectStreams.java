package dev.quorate.jdbc.internal.proxy;

import java.io.FilterInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Keeps the streams of a large object from using a descriptor of an ended database transaction. */
record LargeObjectStreams(LargeObjectGuard guard) {
  /** Returns {@code value} itself unless it is a stream. pgJDBC implements no {@code Writer}. */
  @Nullable Object guardStream(@Nullable Object value) {
    if (value instanceof InputStream input) {
      return guardInput(input);
    } else if (value instanceof Reader reader) {
      return guardReader(reader);
    }
    return value instanceof OutputStream output ? guardOutput(output) : value;
  }

  private <T> T checkStream(T stream) throws IOException {
    if (guard.hasStaleDescriptor()) {
      SQLException failure = guard.recordStaleUse("a stream");
      throw new IOException(failure.getMessage(), failure);
    }
    return stream;
  }

  private InputStream guardInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        return checkStream(input).read();
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        return checkStream(input).read(buffer, offset, length);
      }

      @Override
      public long skip(long count) throws IOException {
        return checkStream(input).skip(count);
      }

      @Override
      public synchronized void reset() throws IOException {
        checkStream(input).reset();
      }

      @Override
      public void close() throws IOException {
        if (!guard.hasStaleDescriptor()) {
          input.close();
        }
      }
    };
  }

  private Reader guardReader(Reader reader) {
    return new FilterReader(reader) {
      @Override
      public int read() throws IOException {
        return checkStream(reader).read();
      }

      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        return checkStream(reader).read(buffer, offset, length);
      }

      @Override
      public long skip(long count) throws IOException {
        return checkStream(reader).skip(count);
      }

      @Override
      public void close() throws IOException {
        if (!guard.hasStaleDescriptor()) {
          reader.close();
        }
      }
    };
  }

  private OutputStream guardOutput(OutputStream output) {
    return new OutputStream() {
      private boolean isClosed;

      @Override
      public void write(int value) throws IOException {
        checkStream(output).write(value);
      }

      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        checkStream(output).write(buffer, offset, length);
      }

      @Override
      public void flush() throws IOException {
        checkStream(output).flush();
      }

      @Override
      public void close() throws IOException {
        if (!isClosed) {
          checkStream(output).close(); // It sends the buffered bytes.
          isClosed = true;
        }
      }
    };
  }
}
