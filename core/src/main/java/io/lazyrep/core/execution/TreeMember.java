package io.lazyrep.core.execution;

/**
 * A table that has a parent or a child.
 *
 * @param rootName the name of its partition or inheritance tree, as in {@code TableAccess}
 * @param isLeafPartition whether it is a partition with rows, whose locks stop no other member
 */
public record TreeMember(String rootName, boolean isLeafPartition) {}
