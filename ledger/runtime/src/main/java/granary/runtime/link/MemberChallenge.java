package granary.runtime.link;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * A node's side of a member's connection, from the end of TLS until the member has answered its challenge. It also
 * ends the link in time, so that one answer does not last for ever.
 */
final class MemberChallenge extends ByteToMessageDecoder {
    /** This allows for two slow messages and a slow HSM. */
    static final long ANSWER_MILLIS = 20_000;

    /** A link lasts between half of this and all of it, so that a member's links do not end together. */
    static final long MAX_LINK_MILLIS = 43_200_000;

    private final Hash challenge;
    private final Predicate<LinkProof> answers;
    private final Runnable proved;
    private final Runnable refused;
    private Runnable cancelDeadline = () -> {};

    MemberChallenge(Hash challenge, Predicate<LinkProof> answers, Runnable proved, Runnable refused) {
        this.challenge = challenge;
        this.answers = answers;
        this.proved = proved;
        this.refused = refused;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        cancelDeadline = Link.abortAfter(context.channel(), Duration.ofMillis(ANSWER_MILLIS));
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(challenge.encode()));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        Channel channel = context.channel();
        int length = LinkProof.bytesFor(input.getUnsignedByte(input.readerIndex()));
        if (!channel.isActive() || input.readableBytes() < length) {
            return;
        }
        byte[] proof = new byte[length];
        input.readBytes(proof);
        if (answers.test(LayoutReader.decode(proof, LinkProof::read))) {
            cancelDeadline.run();
            var _ = Link.abortAfter(
                    channel,
                    Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_LINK_MILLIS / 2, MAX_LINK_MILLIS)));
            proved.run();
            // Whatever came behind the proof now goes to the link.
            context.pipeline().remove(this);
        } else {
            input.skipBytes(input.readableBytes());
            refused.run();
            Link.abort(channel);
        }
    }
}
