package dev.quorate.client.internal.core;

import dev.quorate.protocol.ResourceName;

/** A resource's name with the id and the group that are computed from it. */
record ResourceRoute(ResourceName name, long id, int groupId) {
  static ResourceRoute computeRoute(ResourceName name, int groupCount) {
    return new ResourceRoute(name, name.computeId(), name.computeGroupId(groupCount));
  }
}
