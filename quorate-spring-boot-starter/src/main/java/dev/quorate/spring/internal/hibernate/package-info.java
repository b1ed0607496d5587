/** The Hibernate integration, which Hibernate loads as Java services. */
@NullMarked
package dev.quorate.spring.internal.hibernate;

import org.jspecify.annotations.NullMarked;
