package io.ringstream.gateway.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.ringstream.api.Token;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of the {@link QuestionLog}. It holds nothing of the answer but its size and watermark.
 *
 * @param client the address from which the request came
 * @param asked the parameters of the query and the fields of the body
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record AskedQuestion(
    Instant time,
    int node,
    String by,
    Token.Role role,
    String client,
    String path,
    Map<String, List<String>> asked,
    int status,
    @Nullable Long watermark,
    int replyBytes) {
  private static final int FIXED_BYTES = 512;
  private static final int BYTES_PER_VALUE = 64;
  private static final int VALUES_IF_SHORTENED = 10;

  /** This line with only the first values of each list. {@code NAME_omitted} counts the others. */
  AskedQuestion shortened() {
    var first = new LinkedHashMap<String, List<String>>();
    asked.forEach(
        (name, values) -> {
          first.put(name, values.stream().limit(VALUES_IF_SHORTENED).toList());
          if (values.size() > VALUES_IF_SHORTENED) {
            first.put(
                name + "_omitted", List.of(Integer.toString(values.size() - VALUES_IF_SHORTENED)));
          }
        });
    return new AskedQuestion(
        time, node, by, role, client, path, first, status, watermark, replyBytes);
  }

  /** About what it takes on the heap. */
  int heapBytes() {
    int bytes = FIXED_BYTES + path.length();
    for (List<String> values : asked.values()) {
      for (String value : values) {
        bytes += BYTES_PER_VALUE + Character.BYTES * value.length();
      }
    }
    return bytes;
  }
}
