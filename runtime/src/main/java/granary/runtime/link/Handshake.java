package granary.runtime.link;

import granary.protocol.genesis.Peer;
import granary.runtime.monitor.PrintableText;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/** Runs the TLS handshake of a new connection, and reports the authenticated peer or the failure. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private static final long LINGER_MILLIS = 500;

    private final Tls tls;
    private final SslHandler ssl;
    private final Consumer<Peer> proved;
    private final Consumer<String> failed;

    private Handshake(Tls tls, SslHandler ssl, Consumer<Peer> proved, Consumer<String> failed) {
        this.tls = tls;
        this.ssl = ssl;
        this.proved = proved;
        this.failed = failed;
    }

    /** If the other end merely closes the connection, neither callback is called. */
    static void begin(Channel channel, Links links, SslHandler ssl, Consumer<Peer> proved, Consumer<String> failed) {
        Transport.tune(channel);
        links.hook().opened(channel);
        channel.pipeline().addLast(new UnprovenInputLimit(), ssl, new Handshake(links.tls(), ssl, proved, failed));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion) {
            if (completion.isSuccess()) {
                finish(context);
            } else {
                fail(context, completion.cause());
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The completion event reports the failure.
        Link.abort(context.channel());
    }

    private void finish(ChannelHandlerContext context) {
        Peer peer;
        try {
            peer = tls.peerOf(ssl);
        } catch (IOException | CertificateException e) {
            failed.accept(printable(String.valueOf(e.getMessage())));
            // A dialer finishes first. It waits, so that the other end can detect the failure too and tell its own
            // operator.
            long lingerMillis = ssl.engine().getUseClientMode() ? LINGER_MILLIS : 0;
            context.channel().config().setAutoRead(false);
            var _ = context.executor()
                    .schedule(() -> Link.abort(context.channel()), lingerMillis, TimeUnit.MILLISECONDS);
            return;
        }
        context.pipeline().remove(UnprovenInputLimit.class);
        context.channel().config().setAutoRead(true);
        proved.accept(peer);
    }

    private void fail(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof NotSslRecordException) {
            failed.accept("it sent bytes that are not TLS");
        } else if (cause instanceof SSLException) {
            Throwable reason = cause.getCause() instanceof CertificateException ours ? ours : cause;
            failed.accept(printable(String.valueOf(reason.getMessage())));
        }
        Link.abort(context.channel());
    }

    /** An unauthenticated peer controls parts of these messages. */
    private static String printable(String text) {
        return PrintableText.of(text, 200);
    }
}
