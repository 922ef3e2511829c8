package granary.testbed.sim.chaos;

import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nodes that answer every request truly, but only just before the asker would turn to another node, or give up. */
final class LateAnswerer {
    private final ChaosContext chaos;
    private final List<SimNode> liars;
    private final int percent;

    /** Each kind of answer keeps one delay, so that the parts of an answer stay in order. */
    private final Map<Class<?>, Long> delayMillis = new HashMap<>();

    private LateAnswerer(ChaosContext chaos, List<SimNode> liars) {
        this.chaos = chaos;
        this.liars = liars;
        percent = chaos.random().nextInt(85, 99);
    }

    static SimNetwork.Rule possess(ChaosContext chaos, List<SimNode> liars) {
        chaos.world().note("late answers from " + liars);
        return chaos.world().links().delay(new LateAnswerer(chaos, liars)::delayOf);
    }

    private long delayOf(SimMessage envelope) {
        if (!liars.contains(envelope.from()) || liars.contains(envelope.to())) {
            return 0;
        }
        Message answer = envelope.message();
        List<Integer> timeouts = timeoutsMillisFor(answer);
        if (timeouts.isEmpty()) {
            return 0;
        }
        chaos.count("late-answer");
        return delayMillis.computeIfAbsent(answer.getClass(), _ -> chaos.oneOf(timeouts) * (long) percent / 100);
    }

    /** How long those who ask for such an answer wait, as {@code docs/parameters.md} gives it. */
    private static List<Integer> timeoutsMillisFor(Message answer) {
        return switch (answer) {
            case OrderingMessage.History _, OrderingMessage.BlockBody _, OrderingMessage.StartAnswer _ ->
                List.of(250, 500, 1_000);
            case ChainMessage.Blocks _ -> List.of(300, 1_300, 2_000);
            case ChainMessage.Headers _, ChainMessage.Tip _ -> List.of(500);
            case StorageMessage.PiecesAnswer _ -> List.of(60, 2_000);
            case ExecutionMessage.Chunk _ -> List.of(1_000, 2_000, 8_000);
            case ClientMessage.Found _ -> List.of(200);
            case ClientMessage.IndexReply _ -> List.of(600);
            case ClientMessage.Outcomes _, ClientMessage.Absent _, ClientMessage.Displaced _ ->
                List.of(500, 700, 2_000);
            default -> List.of();
        };
    }
}
