package io.ringstream.platform.rpc;

/**
 * A request on its way to a node. Sent to any other, it is itself a request: to pass it on, and to
 * bring back the reply.
 *
 * @param name the type of the request in {@code body}
 */
record RequestEnvelope(int to, String name, boolean bulk, long timeoutMillis, EncodedMessage body)
    implements RpcRequest<EncodedMessage> {
  static RequestEnvelope of(int to, RpcRequest<?> request, long timeoutMillis) {
    return new RequestEnvelope(
        to,
        nameOf(request.getClass()),
        request.bulk(),
        timeoutMillis,
        EncodedMessage.encode(request));
  }

  /** The request to that node to pass this one on. */
  RequestEnvelope via(int node) {
    return of(node, this, timeoutMillis);
  }

  static String nameOf(Class<?> request) {
    return RequestType.of(request).name();
  }
}
