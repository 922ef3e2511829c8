package granary.testbed.sim.check;

import granary.protocol.chain.BlockHeader;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** If honest executors have echoed blocks of different branches, one of them raises the alarm, and one keeps evidence. */
public final class NoticedForks implements Observer {
    private final SimWorld world;
    private final OneChain chain;

    /** The end of each branch that an honest executor has echoed on its present disk. */
    private final Map<SimNode, List<BlockHeader>> echoed = new LinkedHashMap<>();

    NoticedForks(SimWorld world, OneChain chain) {
        this.world = world;
        this.chain = chain;
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (chain.mayFork()
                && from instanceof SimNode node
                && message instanceof ExecutionMessage.Echoed(BlockHeader block)) {
            List<BlockHeader> ends = echoed.computeIfAbsent(node, _ -> new ArrayList<>());
            ends.removeIf(end -> !chain.conflict(end, block));
            ends.add(block);
        }
    }

    @Override
    public void diskReplaced(SimNode node) {
        echoed.remove(node);
    }

    /** Call this after a calm in which the executors could talk. Returns whether there was a fork for them to notice. */
    public boolean demandAlarm() {
        List<BlockHeader> ends = honestExecutors()
                .flatMap(node -> echoed.getOrDefault(node, List.of()).stream())
                .toList();
        boolean forked = ends.stream().anyMatch(one -> ends.stream().anyMatch(other -> chain.conflict(one, other)));
        if (forked) {
            demandAlarmWhateverWasEchoed();
        }
        return forked;
    }

    /** For a caller that knows that honest executors were shown different branches. */
    public void demandAlarmWhateverWasEchoed() {
        Violation.unless(
                honestExecutors().anyMatch(node -> node.monitor().counts().containsKey("alarm.fork")),
                () -> "no executor raised the alarm, though they echoed " + echoed);
        Violation.unless(
                honestExecutors()
                        .flatMap(node -> FairBlame.evidenceKeptBy(node).stream())
                        .anyMatch(Evidence.Fork.class::isInstance),
                () -> "no executor keeps evidence of the fork, though they echoed " + echoed);
    }

    private Stream<SimNode> honestExecutors() {
        return world.nodes(Layer.EXECUTION).stream().filter(SimNode::isHonest);
    }
}
