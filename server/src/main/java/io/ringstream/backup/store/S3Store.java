package io.ringstream.backup.store;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A store in an S3 bucket. The client is given every setting, so it never searches for one in a
 * profile or at an instance's metadata address.
 */
final class S3Store implements BackupStore {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;
  private static final Set<String> FAULTS_ON_THE_WAY =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch");

  private final BackupLocation.Bucket bucket;
  private final S3Client client;

  private S3Store(BackupLocation.Bucket bucket, S3Client client) {
    this.bucket = bucket;
    this.client = client;
  }

  static BackupStore open(BackupLocation.Bucket bucket, Map<String, String> environment) {
    AwsCredentials credentials = credentials(environment);
    Optional<URI> endpoint =
        setting(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(S3Store::endpoint);
    String region =
        setting(environment, "AWS_REGION", "AWS_DEFAULT_REGION")
            .or(() -> endpoint.map(_ -> Region.US_EAST_1.id()))
            .orElseThrow(() -> missing("AWS_REGION or AWS_ENDPOINT_URL"));
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(StaticCredentialsProvider.create(credentials))
            .region(Region.of(region))
            .defaultsMode(DefaultsMode.STANDARD)
            // Many compatible servers lack the newer checksums. All of them check Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                all ->
                    all.apiCallTimeout(CALL_TIMEOUT)
                        .defaultProfileFile(ProfileFile.aggregator().build()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(READ_TIMEOUT));
    endpoint.ifPresent(url -> builder.endpointOverride(url).forcePathStyle(true));
    return new S3Store(bucket, builder.build());
  }

  @Override
  public void put(String key, byte[] bytes) {
    call(() -> upload(key, bytes, null));
  }

  /** A server that lacks conditional writes says so, or ignores the condition. */
  @Override
  public void putIfAbsent(String key, byte[] bytes) {
    call(
        () -> {
          try {
            upload(key, bytes, "*");
          } catch (S3Exception refusal) {
            if (refusal.statusCode() == NOT_IMPLEMENTED) {
              if (get(key).isEmpty()) {
                upload(key, bytes, null);
              }
            } else if (refusal.statusCode() != PRECONDITION_FAILED) {
              throw refusal;
            }
          }
          return key;
        });
  }

  private PutObjectResponse upload(String key, byte[] bytes, @Nullable String ifNoneMatch) {
    String md5 = Md5Utils.md5AsBase64(bytes);
    return client.putObject(
        put ->
            put.bucket(bucket.name())
                .key(bucket.prefix() + key)
                .contentMD5(md5)
                .ifNoneMatch(ifNoneMatch),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream"));
  }

  @Override
  public Optional<byte[]> get(String key) {
    return call(() ->
            ifPresent(
                () ->
                    client.getObjectAsBytes(
                        get -> get.bucket(bucket.name()).key(bucket.prefix() + key))))
        .map(ResponseBytes::asByteArrayUnsafe);
  }

  @Override
  public SortedMap<String, Long> list(String folder) {
    return call(
        () -> {
          var sizes = new TreeMap<String, Long>();
          client
              .listObjectsV2Paginator(
                  list -> list.bucket(bucket.name()).prefix(bucket.prefix() + folder))
              .contents()
              .forEach(it -> sizes.put(it.key().substring(bucket.prefix().length()), it.size()));
          return sizes;
        });
  }

  /** One at a time, since servers disagree about the checksum that a request for many needs. */
  @Override
  public void delete(List<String> keys) {
    for (String key : keys) {
      call(
          () ->
              ifPresent(
                  () ->
                      client.deleteObject(
                          it -> it.bucket(bucket.name()).key(bucket.prefix() + key))));
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Some servers also refuse to delete a key that names no file. */
  private static <T> Optional<T> ifPresent(Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    }
  }

  /** A server's own message may quote the access key, so only its code is passed on. */
  private <T> T call(Supplier<T> request) {
    try {
      return request.get();
    } catch (S3Exception refusal) {
      int status = refusal.statusCode();
      String code =
          refusal.awsErrorDetails() == null ? null : refusal.awsErrorDetails().errorCode();
      String reply =
          "The store %s replied %d%s."
              .formatted(bucket.url(), status, code == null ? "" : " " + code);
      throw status >= 500
              || Set.of(408, 409, 429).contains(status)
              || (code != null && FAULTS_ON_THE_WAY.contains(code))
          ? BackupStoreException.temporary(reply)
          : BackupStoreException.permanent(reply + " Check the bucket and the AWS_ settings.");
    } catch (SdkException | UncheckedIOException failure) {
      throw BackupStoreException.temporary(
          "The store %s cannot be reached: %s."
              .formatted(bucket.url(), Throwables.getRootCause(failure).getMessage()));
    }
  }

  private static AwsCredentials credentials(Map<String, String> environment) {
    String id =
        setting(environment, "AWS_ACCESS_KEY_ID").orElseThrow(() -> missing("AWS_ACCESS_KEY_ID"));
    String secret =
        setting(environment, "AWS_SECRET_ACCESS_KEY")
            .orElseThrow(() -> missing("AWS_SECRET_ACCESS_KEY"));
    return setting(environment, "AWS_SESSION_TOKEN")
        .<AwsCredentials>map(token -> AwsSessionCredentials.create(id, secret, token))
        .orElseGet(() -> AwsBasicCredentials.create(id, secret));
  }

  private static URI endpoint(String url) {
    try {
      var parsed = new URI(url);
      if (url.matches("https?://.*") && parsed.getHost() != null && parsed.getUserInfo() == null) {
        return parsed;
      }
    } catch (URISyntaxException _) {
      // It is refused below, without its text.
    }
    throw BackupStoreException.permanent("AWS_ENDPOINT_URL must look like https://host:port.");
  }

  private static Optional<String> setting(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst();
  }

  private static BackupStoreException missing(String name) {
    return BackupStoreException.permanent(
        name + " is not set. Set it in the environment of every node, and restart them.");
  }
}
