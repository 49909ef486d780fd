package io.ringstream.backup.store;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a store is. It never holds a credential, so it may be shown and logged. */
public sealed interface BackupLocation {
  int MAX_LENGTH = 300;

  /** The one way to write it. */
  String url();

  /** {@code prefix} is empty, or ends in a slash. */
  record Bucket(String name, String prefix) implements BackupLocation {
    @Override
    public String url() {
      return "s3://" + CharMatcher.is('/').trimTrailingFrom(name + "/" + prefix);
    }
  }

  /** An absolute path, at which every node has mounted the same folder. */
  record Folder(String path) implements BackupLocation {
    @Override
    public String url() {
      return "file://" + path;
    }
  }

  /** The refusal does not repeat the text, in case somebody has put a password into it. */
  static BackupLocation parse(String url) {
    Matcher parts =
        Pattern.compile("(?:s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])|file://)(/[^\\p{Cntrl}?#]*)?")
            .matcher(url);
    if (url.length() <= MAX_LENGTH && parts.matches()) {
      List<String> steps =
          Splitter.on('/').omitEmptyStrings().splitToList(Strings.nullToEmpty(parts.group(2)));
      String path = String.join("/", steps);
      boolean isPlain = !steps.contains(".") && !steps.contains("..");
      if (isPlain && parts.group(1) != null) {
        return new Bucket(parts.group(1), path.isEmpty() ? "" : path + "/");
      } else if (isPlain && !path.isEmpty()) {
        return new Folder("/" + path);
      }
    }
    throw new Refusal(
        Code.INVALID_REQUEST,
        "Name the store as s3://bucket/prefix, or as file:///path for a folder that all nodes share, in at most %d characters and without credentials."
            .formatted(MAX_LENGTH));
  }
}
