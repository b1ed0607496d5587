/**
 * The Spring Boot starter. Applications need only {@link dev.quorate.spring.GlobalTransactional}.
 */
@NullMarked
package dev.quorate.spring;

import org.jspecify.annotations.NullMarked;
