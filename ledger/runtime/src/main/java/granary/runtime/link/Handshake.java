package granary.runtime.link;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.runtime.monitor.PrintableText;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/** Runs the TLS handshake of a new connection, and then a member's challenge, and reports the authenticated peer or the failure. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private static final long LINGER_MILLIS = 500;

    private final Links links;
    private final SslHandler ssl;
    private final Consumer<PublicKey> proved;
    private final Consumer<String> failed;

    private Handshake(Links links, SslHandler ssl, Consumer<PublicKey> proved, Consumer<String> failed) {
        this.links = links;
        this.ssl = ssl;
        this.proved = proved;
        this.failed = failed;
    }

    /** If the other end merely closes the connection, is of another release, or only calls back, neither callback is called. */
    static void begin(
            Channel channel, Links links, SslHandler ssl, Consumer<PublicKey> proved, Consumer<String> failed) {
        Transport.tune(channel);
        links.hook().opened(channel);
        channel.pipeline().addLast(new UnprovenInputLimit(), ssl, new Handshake(links, ssl, proved, failed));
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
        PublicKey key;
        Certificate shown;
        try {
            key = links.tls().keyOf(ssl);
            shown = ssl.engine().getSession().getPeerCertificates()[0];
        } catch (IOException | CertificateException e) {
            failed.accept(printable(String.valueOf(e.getMessage())));
            turnAway(context);
            return;
        }
        Peer peer = links.roster().nameOf(key);
        if (!ssl.engine().getUseClientMode()) {
            links.reachability().reachedBy(key);
        }
        if (links.tls().isCallBack(ssl)) {
            turnAway(context);
            return;
        }
        if (!links.tls().isAgreed(ssl)) {
            links.foundOtherRelease(peer);
            turnAway(context);
            return;
        }
        Channel channel = context.channel();
        Runnable admit = () -> {
            channel.pipeline().remove(UnprovenInputLimit.class);
            channel.config().setAutoRead(true);
            proved.accept(key);
        };
        ChallengeAnswerer answerer = links.answerer();
        if (peer instanceof ClientId client) {
            context.pipeline().addBefore(context.name(), null, challenge(client, key, shown, admit));
        } else if (answerer != null) {
            context.pipeline().addBefore(context.name(), null, answerer.awaitChallenge(key, channel, admit));
        } else {
            admit.run();
        }
    }

    /** A dialer finishes first. It waits, so that the other end can finish too, and tell its own operator of any failure. */
    private void turnAway(ChannelHandlerContext context) {
        long lingerMillis = ssl.engine().getUseClientMode() ? LINGER_MILLIS : 0;
        context.channel().config().setAutoRead(false);
        var _ = context.executor().schedule(() -> Link.abort(context.channel()), lingerMillis, TimeUnit.MILLISECONDS);
    }

    private MemberChallenge challenge(ClientId client, PublicKey key, Certificate shown, Runnable admit) {
        Epoch epoch = links.epoch();

        List<Hash> accepted = links.challenges().at(System.currentTimeMillis());
        return new MemberChallenge(
                accepted.getFirst(),
                proof -> proof.answersAny(accepted, epoch, key, shown),
                admit,
                () -> failed.accept("it has a certificate of " + client + ", whose key did not answer the challenge"));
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
