package dev.quorate.server.config;

import java.io.IOException;

/** A configuration file is unreadable or invalid. The message names the file and the field. */
public final class ConfigException extends IOException {
  private static final long serialVersionUID = 1;

  ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
