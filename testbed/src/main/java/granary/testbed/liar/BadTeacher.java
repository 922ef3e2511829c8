package granary.testbed.liar;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.Message;
import java.util.Arrays;
import java.util.List;

/** Gives a learner no chunk that it can use: one bit is wrong, the end is cut off, or the answer begins and never ends. */
final class BadTeacher extends Liar {
    BadTeacher(Scene scene) {
        super(scene);
    }

    @Override
    void onOutgoing(List<Peer> to, Message message) {
        if (message instanceof Chunk chunk && chunk.parts() > 0 && chunk.part() == chunk.parts() - 1) {
            scene.told();
            scene.send(to, spoilt(chunk));
        } else {
            scene.send(to, message);
        }
    }

    private Chunk spoilt(Chunk last) {
        byte[] bytes = last.bytes().array();
        return switch (scene.random().nextInt(4)) {
            case 0 -> new Chunk(last.request(), 0, Chunk.MAX_PARTS, last.bytes());
            case 1 ->
                new Chunk(
                        last.request(), last.part(), last.parts(), Bytes.wrap(Arrays.copyOf(bytes, bytes.length / 2)));
            default ->
                new Chunk(last.request(), last.part(), last.parts(), Forgery.altered(last.bytes(), scene.random()));
        };
    }
}
