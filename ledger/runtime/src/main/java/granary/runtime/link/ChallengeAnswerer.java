package granary.runtime.link;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * A member's side of {@link MemberChallenge}, for all the links of one client. It asks for one signature at a time, and
 * the challenges that come meanwhile share the next. It keeps each node's last answer, for use while the key cannot sign.
 */
final class ChallengeAnswerer {
    private static final long RETRY_MILLIS = 1000;

    /** A process's clients share their answers, as they do their certificate, so one can start while the HSM is away. */
    private static final Map<Certificate, Map<PublicKey, LinkProof>> ANSWERED =
            Collections.synchronizedMap(new WeakHashMap<>());

    private record Asked(PublicKey node, Channel channel, Hash challenge, Runnable answered) {}

    private final Links links;
    private final Signer member;
    private final Certificate certificate;
    private final Set<Asked> waiting = new LinkedHashSet<>();
    private final Map<PublicKey, LinkProof> lastProofs;
    private boolean busy;

    ChallengeAnswerer(Links links, Signer member, Certificate certificate) {
        this.links = links;
        this.member = member;
        this.certificate = certificate;
        lastProofs = ANSWERED.computeIfAbsent(certificate, _ -> new ConcurrentHashMap<>());
    }

    /** Returns the handler that reads one connection's challenge, and calls back once the answer has been sent. */
    ChannelHandler awaitChallenge(PublicKey node, Channel channel, Runnable answered) {
        Runnable cancelDeadline = Link.abortAfter(channel, Duration.ofMillis(MemberChallenge.ANSWER_MILLIS));
        return new ByteToMessageDecoder() {
            private boolean asked;

            @Override
            protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
                if (!asked && links.roster().directory().nodes().containsKey(node)) {
                    links.refusals().add(node, Refusals.Reason.UNKNOWN_KEY);
                }
            }

            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
                if (asked || input.readableBytes() < Hash.BYTES) {
                    return;
                }
                asked = true;
                links.refusals().remove(node, Refusals.Reason.UNKNOWN_KEY);
                byte[] challenge = new byte[Hash.BYTES];
                input.readBytes(challenge);
                add(new Asked(node, channel, LayoutReader.decode(challenge, Hash::read), () -> {
                    cancelDeadline.run();
                    answered.run();
                    context.pipeline().remove(this);
                }));
            }
        };
    }

    private void add(Asked asked) {
        waiting.add(asked);
        asked.channel.closeFuture().addListener(_ -> waiting.remove(asked));
        LinkProof last = lastProofs.get(asked.node);
        if (last != null && last.challenges().contains(asked.challenge)) {
            send(last, asked);
        }
        signNext();
    }

    private void signNext() {
        if (busy || waiting.isEmpty() || links.isClosed()) {
            return;
        }
        List<Asked> batch = waiting.stream().limit(LinkProof.MAX_CHALLENGES).toList();
        // An HSM may hang, and would then hold up other clients' handshakes if it had one of their threads.
        Thread.ofPlatform().daemon().name("link-proof").start(() -> {
            Runnable next = attempt(batch);
            try {
                links.loop().execute(next);
            } catch (RejectedExecutionException _) {
                // The links were closed meanwhile.
            }
        });
        busy = true;
    }

    /** Returns what the event loop should do next. */
    private Runnable attempt(List<Asked> batch) {
        try {
            LinkProof proof = LinkProof.sign(
                    links.epoch(),
                    member,
                    certificate,
                    batch.stream().map(Asked::challenge).toList());
            return () -> {
                batch.forEach(asked -> send(proof, asked));
                resume();
            };
        } catch (SignerUnavailableException e) {
            return () -> fallBack(batch, String.valueOf(e.getMessage()));
        } catch (RuntimeException | Error e) {
            // An application's own signer may throw anything, and its message may hold a secret.
            return () -> fallBack(batch, "the signer threw " + e.getClass().getName());
        }
    }

    /** A node takes yesterday's answer too. */
    private void fallBack(List<Asked> batch, String problem) {
        links.warn(LinkFailure.UNANSWERED_CHALLENGES, () -> "cannot answer a node's challenge: " + problem);
        for (Asked asked : batch) {
            LinkProof last = lastProofs.get(asked.node);
            if (last != null) {
                send(last, asked);
            }
        }
        var _ = links.loop().schedule(this::resume, RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void send(LinkProof proof, Asked asked) {
        lastProofs.put(asked.node, proof);
        if (waiting.remove(asked) && asked.channel.isActive()) {
            var _ = asked.channel.writeAndFlush(Unpooled.wrappedBuffer(proof.encode()));
            asked.answered.run();
        }
    }

    private void resume() {
        busy = false;
        signNext();
    }
}
