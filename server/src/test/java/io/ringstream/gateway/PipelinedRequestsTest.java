package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;

class PipelinedRequestsTest {
  @Test
  void aConnectionThatIsPausedForAReleasedRequestStaysPaused() {
    var channel = new EmbeddedChannel();
    PipelinedRequests pipelined =
        new ClientConnection(new ConnectionLimiter(1, null, () -> {}), channel).pipelined();
    var pausing =
        new SimpleChannelInboundHandler<HttpRequest>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            channel.config().setAutoRead(!request.uri().equals("/second"));
          }
        };
    channel.pipeline().addLast(pipelined, pausing);
    channel.writeInbound(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/first"),
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/second"),
        new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[1])));

    pipelined.replyWritten();
    channel.runPendingTasks();

    assertThat(channel.inboundMessages()).hasSize(1);
    assertThat(channel.config().isAutoRead()).isFalse();
  }
}
