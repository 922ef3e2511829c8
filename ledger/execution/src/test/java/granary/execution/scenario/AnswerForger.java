package granary.execution.scenario;

import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.Message;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimWorld;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** A rule for links that holds back the parts of each answer to a state sync request, and sends a forgery of the whole. */
final class AnswerForger implements Function<SimMessage, Message> {
    private final SimWorld world;
    private final UnaryOperator<byte[]> forge;
    private final Map<Long, ByteArrayOutputStream> answers = new HashMap<>();

    AnswerForger(SimWorld world, UnaryOperator<byte[]> forge) {
        this.world = world;
        this.forge = forge;
    }

    @Override
    public Message apply(SimMessage envelope) {
        if (!(envelope.message() instanceof Chunk chunk) || chunk.parts() == 0) {
            return envelope.message();
        }
        answers.computeIfAbsent(chunk.request(), _ -> new ByteArrayOutputStream())
                .writeBytes(chunk.bytes().array());
        if (chunk.part() < chunk.parts() - 1) {
            return null;
        }
        List<Chunk> forged = Chunk.split(
                chunk.request(), forge.apply(answers.remove(chunk.request()).toByteArray()));
        forged.subList(0, forged.size() - 1)
                .forEach(part -> world.links().inject(new SimMessage(envelope.from(), envelope.to(), part)));
        return forged.getLast();
    }
}
