package io.ringstream.net;

/**
 * A request on its way to a node. Sent to any other, it is itself a request: to pass it on, and to
 * bring back the reply.
 *
 * @param name the type of the request in {@code body}
 */
record Letter(int to, String name, boolean bulk, long timeoutMillis, Message body)
    implements Request<Message> {
  static Letter of(int to, Request<?> request, long timeoutMillis) {
    return new Letter(
        to, nameOf(request.getClass()), request.bulk(), timeoutMillis, Message.encode(request));
  }

  static String nameOf(Class<?> request) {
    return Wire.nameOf(request);
  }
}
