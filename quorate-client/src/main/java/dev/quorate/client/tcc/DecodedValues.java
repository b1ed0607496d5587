package dev.quorate.client.tcc;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.ser.BeanSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares a value with what its JSON decodes to. JSON loses the type of an untyped member. */
final class DecodedValues {
  private final ObjectMapper mapper;
  private final SerializerProvider serializers;

  DecodedValues(ObjectMapper mapper) {
    this.mapper = mapper;
    serializers = mapper.getSerializerProviderInstance();
  }

  /** Describes the first difference without its values, or returns null. */
  @Nullable String findDifference(@Nullable Object original, @Nullable Object decoded)
      throws JsonProcessingException {
    if (original == null && decoded == null) {
      return null;
    }
    if (original instanceof Map<?, ?> map && decoded instanceof Map<?, ?> decodedMap) {
      return decodedMap.keySet().equals(map.keySet())
          ? findElementDifference(
              map.values().toArray(), map.keySet().stream().map(decodedMap::get).toArray())
          : "the keys of a map would change";
    } else if (original instanceof Collection<?> elements
        && decoded instanceof Collection<?> decodedElements) {
      return decoded instanceof Set
          ? (decoded.equals(original)
              ? null
              : findElementDifference(sortByJson(elements), sortByJson(decodedElements)))
          : findElementDifference(elements.toArray(), decodedElements.toArray());
    } else if (original instanceof Object[] elements
        && decoded instanceof Object[] decodedElements) {
      return findElementDifference(elements, decodedElements);
    } else if (original == null || decoded == null || original.getClass() != decoded.getClass()) {
      return describeType(original) + " would become " + describeType(decoded);
    } else if (serializers.findValueSerializer(original.getClass())
        instanceof BeanSerializer bean) {
      String difference = null;
      for (Iterator<PropertyWriter> properties = bean.properties();
          difference == null && properties.hasNext(); ) {
        AnnotatedMember member = properties.next().getMember();
        difference = findDifference(member.getValue(original), member.getValue(decoded));
      }
      return difference;
    }
    return mapper.writeValueAsString(original).equals(mapper.writeValueAsString(decoded))
        ? null
        : describeType(original) + " would change";
  }

  private @Nullable String findElementDifference(
      @Nullable Object[] originals, @Nullable Object[] decoded) throws JsonProcessingException {
    String difference =
        originals.length == decoded.length ? null : "a collection would lose elements";
    for (int index = 0; difference == null && index < originals.length; index++) {
      difference = findDifference(originals[index], decoded[index]);
    }
    return difference;
  }

  private @Nullable Object[] sortByJson(Collection<?> elements) {
    return elements.stream()
        .sorted(Comparator.comparing(element -> mapper.valueToTree(element).toString()))
        .toArray();
  }

  private static String describeType(@Nullable Object value) {
    return value == null ? "null" : "a " + value.getClass().getName();
  }
}
