package io.lazyrep.core.certification.message;

/** A {@link Command} that carries a writeset or a part of one. */
public sealed interface WritesetCommand
    permits Command.Certify, Command.Fragment, Command.AddPart {}
