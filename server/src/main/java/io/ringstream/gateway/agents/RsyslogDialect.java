package io.ringstream.gateway.agents;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.HttpReply;
import io.vertx.core.http.HttpServerRequest;

/**
 * Elasticsearch's protocol as rsyslog needs it. Version 8.2302 ignores a reply's status, and sends
 * a batch again only if the transfer fails. So its refusals are cut short, unless they are of a
 * body that nobody can mend.
 */
record RsyslogDialect(Dialect elasticsearch) implements Dialect {
  /** rsyslog does not name itself. It sets this content type, and leaves the rest to libcurl. */
  static boolean fits(HttpServerRequest request) {
    return request.getHeader("User-Agent") == null
        && "*/*".equals(request.getHeader("Accept"))
        && "application/json; charset=utf-8".equals(request.getHeader("Content-Type"));
  }

  @Override
  public String asBearer(String authorization) {
    return elasticsearch.asBearer(authorization);
  }

  @Override
  public HttpReply refusal(Refusal refusal) {
    HttpReply reply = elasticsearch.refusal(refusal);
    return refusal.code() == Code.INVALID_LINK ? reply : reply.cutShort();
  }
}
