package io.lazyrep.system.applications;

import java.util.List;

/** If {@code isPrepared}, a session parses {@code sql} once and reuses the named statement. */
record SqlCommand(String sql, boolean isPrepared, List<Object> parameters) {
  static SqlCommand of(String sql) {
    return new SqlCommand(sql, false, List.of());
  }

  static SqlCommand prepare(String sql, Object... parameters) {
    return new SqlCommand(sql, true, List.of(parameters));
  }

  static List<SqlCommand> listOf(String... statements) {
    return List.of(statements).stream().map(SqlCommand::of).toList();
  }

  @Override
  public String toString() {
    return isPrepared ? sql + " /* prepared with " + parameters + " */" : sql;
  }
}
