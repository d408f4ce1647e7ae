package io.lazyrep.core.execution;

/**
 * A table that has a parent or a child.
 *
 * @param rootName the name of its partition or inheritance tree, as in {@code TableAccess}
 * @param isLeafPartition whether a truncation of it conflicts with no user of another member
 */
public record TreeMember(String rootName, boolean isLeafPartition) {}
