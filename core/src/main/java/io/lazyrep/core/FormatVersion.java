package io.lazyrep.core;

/**
 * The version of everything that nodes store and exchange. Data directories and handshakes carry
 * it.
 */
public final class FormatVersion {
  public static final int CURRENT = 1;

  private FormatVersion() {}
}
