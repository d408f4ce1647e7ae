package io.lazyrep.core.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a member of a sealed interface in its encoded form, whatever the
 * member is called. Every interface that is stored, or that nodes of different releases exchange,
 * declares tags, and then for all of its members. A released tag is never changed or reused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** From 0 to 0xffff, and unique within the interface. */
  int value();
}
