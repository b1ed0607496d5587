package dev.quorate.junit;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Gives a test class a {@link LocalCluster}, as a parameter of its constructor or methods. A Spring
 * test's application also connects to it.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@ExtendWith(QuorateExtension.class)
public @interface QuorateTest {
  /**
   * The classes with one name share a cluster until the JVM exits. A cluster binds each resource
   * name to one database, so classes that create their own databases need their own name.
   */
  String cluster() default "shared";
}
