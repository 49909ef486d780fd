package io.ringstream.platform.rpc;

import com.google.common.base.CaseFormat;
import io.ringstream.platform.codec.CborCodec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/** What reflection says of one kind of request. It is worked out once, and not for each call. */
record RequestType(String name, String metricLabel, Class<?> reply) {
  private static final ClassValue<RequestType> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected RequestType computeValue(Class<?> request) {
          String name = CborCodec.nameOf(request);
          return new RequestType(
              name,
              CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, name),
              replyType(request));
        }
      };

  static RequestType of(Class<?> request) {
    return BY_CLASS.get(request);
  }

  /** The {@code R} of the {@code RpcRequest<R>} that a record implements. */
  private static Class<?> replyType(Class<?> request) {
    for (Type implemented : request.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType type
          && RpcRequest.class.isAssignableFrom((Class<?>) type.getRawType())) {
        return (Class<?>) type.getActualTypeArguments()[0];
      }
    }
    throw new IllegalArgumentException(request + " does not name its reply");
  }
}
