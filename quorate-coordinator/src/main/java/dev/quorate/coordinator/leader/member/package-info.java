/** What a resource leader tells home groups about their members. */
@NullMarked
package dev.quorate.coordinator.leader.member;

import org.jspecify.annotations.NullMarked;
