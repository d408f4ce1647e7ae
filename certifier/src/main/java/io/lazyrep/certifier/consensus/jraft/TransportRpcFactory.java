package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The service provider that replaces JRaft's unauthenticated Bolt RPC. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
  /** The factory is global, so a node's options carry its connections to its client. */
  static final class Options extends NodeOptions {
    private final RequestSender sender;

    Options(RequestSender sender) {
      this.sender = sender;
    }
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RequestHandler serves the requests for " + endpoint);
  }

  /** Reports every peer as connected, because JRaft would otherwise block under its node lock. */
  private static final class Client implements RpcClient {
    private @Nullable RequestSender sender;

    @Override
    public boolean init(RpcOptions options) {
      sender = ((Options) options).sender;
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      Objects.requireNonNull(sender)
          .sendRequest(endpoint.getIp(), request, timeoutMillis, callback);
    }

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis)
        throws RemotingException {
      throw new RemotingException("blocking calls are not supported: " + request);
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
  }
}
