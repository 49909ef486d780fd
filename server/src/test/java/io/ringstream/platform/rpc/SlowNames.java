package io.ringstream.platform.rpc;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The tests' DNS. It is the usual one, except that one name's lookup hangs until it is let go. */
public final class SlowNames extends InetAddressResolverProvider {
  static final String HOST = "slow.invalid";
  static final CompletableFuture<Void> ASKED = new CompletableFuture<>();
  static final CompletableFuture<Void> LET_GO = new CompletableFuture<>();

  @Override
  public String name() {
    return "slow names";
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver usual = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.equals(HOST)) {
          ASKED.complete(null);
          LET_GO.join();
          throw new UnknownHostException(host);
        }
        return usual.lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return usual.lookupByAddress(address);
      }
    };
  }
}
