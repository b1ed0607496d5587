package dev.quorate.spring.internal.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.internal.json.JsonCodec;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.springframework.context.ApplicationEvent;
import org.springframework.core.ResolvableType;

/**
 * The classes that one listener declares. A stored name selects one of them, and loads no class.
 */
final class EventTypes {
  private final Map<String, JsonCodec> codecsByName = new HashMap<>();

  EventTypes(Type parameterType, Class<?>... annotatedClasses) {
    for (Class<?> annotatedClass : annotatedClasses) {
      addType(annotatedClass);
    }
    addType(parameterType);
  }

  /** Returns {@code name} if an outbox accepts it, and otherwise a prefix with a hash. */
  static String formatStoredName(String name) {
    if (name.length() <= 255
        && name.chars().allMatch(character -> character > ' ' && character <= '~')) {
      return name;
    }
    String prefix = name.substring(0, Math.min(name.length(), 200)).replaceAll("[^!-~]", "_");
    return prefix + "-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  /** Throws {@link IllegalArgumentException} unless the listener would get an equal event. */
  byte[] encodeEvent(Object event) {
    String className = event.getClass().getName();
    JsonCodec codec = codecsByName.get(formatStoredName(className));
    if (event instanceof ApplicationEvent) {
      throw new IllegalArgumentException(
          className + " is an ApplicationEvent, whose source cannot be stored; publish a record");
    } else if (codec == null) {
      throw new IllegalArgumentException(
          "The listener does not declare the class %s; list it in the annotation's classes, or make the parameter's type sealed"
              .formatted(className));
    }
    return codec.encodeValue("The event " + className, event).getBytes(UTF_8);
  }

  Object decodeEvent(String storedName, byte[] payload) throws IOException {
    JsonCodec codec = codecsByName.get(storedName);
    if (codec == null) {
      throw new IOException(
          "The listener declares %s, and not %s".formatted(codecsByName.keySet(), storedName));
    }
    return codec.decodeValue(new String(payload, UTF_8));
  }

  private void addType(Type type) {
    Class<?> rawClass = ResolvableType.forType(type).toClass();
    codecsByName.put(formatStoredName(rawClass.getName()), new JsonCodec(type));
    if (rawClass.isSealed()) {
      for (Class<?> subclass : rawClass.getPermittedSubclasses()) {
        addType(subclass);
      }
    }
  }
}
