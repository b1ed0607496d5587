package dev.quorate.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A request to one node. After the Welcome, an operator's connection carries one request and one
 * response at a time, each a JSON document in a frame. The type names are a closed set.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({@JsonSubTypes.Type(value = AdminRequest.GetStatus.class, name = "get_status")})
public sealed interface AdminRequest {
  /** Answered with a {@link NodeStatus}. */
  record GetStatus() implements AdminRequest {}
}
