package granary.runtime.metrics;

import granary.runtime.metrics.OperatorEndpoints.Page;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/**
 * Handles one HTTP connection from the operator, and answers one request on it. Nothing that the caller sends is logged
 * or echoed.
 */
final class OperatorHttpHandler extends SimpleChannelInboundHandler<Object> {
    private final OperatorEndpoints pages;
    private boolean asked;

    private OperatorHttpHandler(OperatorEndpoints pages) {
        this.pages = pages;
    }

    static void begin(Channel channel, OperatorEndpoints pages) {
        channel.pipeline().addLast(new HttpServerCodec(), new OperatorHttpHandler(pages));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object part) {
        if (part instanceof HttpRequest request && !asked) {
            asked = true;
            context.channel().config().setAutoRead(false);
            var _ = answerTo(request)
                    .exceptionally(bug -> Page.saying(500, "The page could not be made: " + bug))
                    .thenAccept(page -> send(context, page));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private CompletableFuture<Page> answerTo(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return CompletableFuture.completedFuture(Page.saying(400, "That is not HTTP."));
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return CompletableFuture.completedFuture(Page.saying(405, "Only GET and HEAD are served."));
        }
        return pages.at(request.uri().split("\\?", 2)[0]);
    }

    private static void send(ChannelHandlerContext context, Page page) {
        byte[] body = page.text().getBytes(StandardCharsets.UTF_8);
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(page.status()), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, page.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
}
