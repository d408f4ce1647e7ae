package io.lazyrep.certifier.stream;

import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import java.util.concurrent.Executor;

/** Passes the events of a connection, in order, to a {@code handler} on another {@code loop}. */
record ForwardingHandler<I, O>(Executor loop, LinkHandler<I, O> handler)
    implements LinkHandler<I, O> {
  @Override
  public void onOpen(Link<O> link) {
    loop.execute(() -> handler.onOpen(link));
  }

  @Override
  public void onMessage(Link<O> link, I message) {
    loop.execute(() -> handler.onMessage(link, message));
  }

  @Override
  public void onWritable(Link<O> link) {
    loop.execute(() -> handler.onWritable(link));
  }

  @Override
  public void onClose(Link<O> link) {
    loop.execute(() -> handler.onClose(link));
  }
}
