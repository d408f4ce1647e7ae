package io.lazyrep.core.execution;

/** The two ends of a client's connection to its dispatcher. The addresses are in text form. */
public record SocketAddresses(
    String clientAddress, int clientPort, String serverAddress, int serverPort) {}
