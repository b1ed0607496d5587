package dev.quorate.client.internal.core;

import dev.quorate.protocol.ResourceName;

/** A resource's name with its id, and what the client knows of it. */
record ResourceRoute(ResourceName name, long id, ClusterView.ResourceView view) {
  /** Returns the presumed owner. Any thread may call this. */
  int groupId() {
    return view.owner.getGroupId();
  }
}
