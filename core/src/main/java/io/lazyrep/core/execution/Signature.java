package io.lazyrep.core.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a Parse fixes for the lifetime of a statement, in a form that is valid on every replica. The
 * dispatcher stores it, and engines interpret it.
 *
 * @param typeHash a hash of the parameter types and of the result's names, types and modifiers, in
 *     which all user-defined types are equal; {@link #UNCHECKED} if no schema change can alter them
 * @param userTypes the user-defined types among them, in order
 * @param literalSettings the settings under which the literals were read; null if none matters
 */
public record Signature(long typeHash, List<UserType> userTypes, @Nullable String literalSettings) {
  public static final long UNCHECKED = 0;

  /**
   * A type whose id can differ between replicas.
   *
   * @param name the qualified name; empty if the type is temporary or uncommitted
   * @param schemaVersion a version at which the type had that name
   */
  public record UserType(int id, String name, long schemaVersion) {}
}
