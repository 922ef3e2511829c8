package granary.runtime.link;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A member's side of {@link MemberChallenge}, for all the links of one client. It asks for one signature at a time, off
 * the event loop, and the challenges that come meanwhile share the next. It keeps each node's last answer, for use while
 * the key cannot sign.
 */
final class ChallengeAnswerer {
    private static final long RETRY_MILLIS = 1000;

    private record Asked(Peer node, Channel channel, Hash challenge, Runnable answered) {}

    private final Links links;
    private final Executor signing;
    private final Function<List<Hash>, LinkProof> sign;
    private final Set<Asked> waiting = new LinkedHashSet<>();
    private final Map<Peer, LinkProof> lastProofs = new HashMap<>();
    private boolean busy;

    ChallengeAnswerer(Links links, Executor signing, Function<List<Hash>, LinkProof> sign) {
        this.links = links;
        this.signing = signing;
        this.sign = sign;
    }

    /** Returns the handler that reads one connection's challenge, and calls back once the answer has been sent. */
    ChannelHandler awaitChallenge(Peer node, Channel channel, Runnable answered) {
        Runnable cancelDeadline = Link.abortAfter(channel, Duration.ofMillis(MemberChallenge.ANSWER_MILLIS));
        return new ByteToMessageDecoder() {
            private boolean asked;

            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
                if (asked || input.readableBytes() < Hash.BYTES) {
                    return;
                }
                asked = true;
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
        busy = true;
        List<Asked> batch = waiting.stream().limit(LinkProof.MAX_CHALLENGES).toList();
        signing.execute(() -> {
            Runnable next = attempt(batch);
            try {
                links.loop().execute(next);
            } catch (RejectedExecutionException _) {
                // The links were closed meanwhile.
            }
        });
    }

    /** Returns what the event loop should do next. */
    private Runnable attempt(List<Asked> batch) {
        try {
            LinkProof proof = sign.apply(batch.stream().map(Asked::challenge).toList());
            return () -> {
                batch.forEach(asked -> send(proof, asked));
                resume();
            };
        } catch (SignerUnavailableException e) {
            return () -> fallBack(batch, e);
        }
    }

    /** A node takes yesterday's answer too. */
    private void fallBack(List<Asked> batch, SignerUnavailableException problem) {
        links.warn(
                LinkFailure.UNANSWERED_CHALLENGES, () -> "cannot answer a node's challenge: " + problem.getMessage());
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
