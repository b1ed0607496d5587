package dev.quorate.server.monitoring;

import dev.quorate.server.admin.AdminCodec;

/** The answer to a GET request. The body is sent as UTF-8. */
public record HttpReply(int statusCode, String contentType, String body) {
  public static HttpReply createText(int statusCode, String text) {
    return new HttpReply(statusCode, "text/plain; charset=utf-8", text + "\n");
  }

  static HttpReply createJson(Object value) {
    return new HttpReply(200, "application/json", AdminCodec.formatJson(value));
  }
}
