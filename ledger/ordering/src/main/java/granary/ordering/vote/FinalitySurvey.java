package granary.ordering.vote;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.verify.Verifier;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the executors' block logs end, asked while all orderers are stopped. It allows a {@link JointRecovery} however many
 * orderers have lost their data.
 *
 * <p>The <em>base</em> is the block on which n - f intact logs end. Executors attest a block only once n - f of them have
 * synced it, and any two such sets share more than f. So unless more than f executors lie or forget, the base extends every
 * block that was attested, and an honest executor serves it with all its ancestors. Executors fetch the blocks that their peers
 * have echoed, so the logs come to agree unless ordering has forked. A final block above the base had no effect, and is given up.
 *
 * @param base that block alone, with its finalization. It is null for block 0, or if there is no base
 */
public record FinalitySurvey(
        SortedMap<NodeId, LastFinal> answers, @Nullable ChainSegment base) {
    /** Returns the answer that n - f executors with intact logs gave, if there is one. */
    public static Optional<LastFinal> agreedIn(Committee executors, SortedMap<NodeId, LastFinal> answers) {
        List<LastFinal> intact = executors.seated().stream()
                .flatMap(node -> Stream.ofNullable(answers.get(node)))
                .filter(LastFinal::complete)
                .map(end -> new LastFinal(0, end.height(), end.block(), true))
                .toList();
        return intact.stream()
                .filter(end -> Collections.frequency(intact, end) >= executors.liveQuorum())
                .findFirst();
    }

    /** Returns what an executor served, if it is the agreed block alone, with a true finalization. */
    public static Optional<ChainSegment> baseIn(Verifier verifier, LastFinal agreed, ChainSegment served) {
        return Optional.of(served)
                .filter(segment -> segment.blocks().size() == 1
                        && segment.bridge().isEmpty()
                        && segment.last().digest().equals(agreed.block())
                        && verifier.ordering().segment(segment).holds());
    }

    /**
     * Returns the executors that may hold a final block above the base. If their peers took it before ordering has gone on,
     * the ledger would halt.
     */
    public List<NodeId> mayBeAhead(Committee executors) {
        long height = base == null ? 0 : base.last().height();
        return executors.seated().stream()
                .filter(node -> !answers.containsKey(node) || answers.get(node).height() > height)
                .toList();
    }

    /** Returns why the survey does not show a base, if it does not. */
    Optional<String> flaw(Verifier verifier) {
        Committee executors = verifier.epoch().execution();
        Optional<LastFinal> agreed = agreedIn(executors, answers);
        if (agreed.isEmpty()) {
            return Optional.of(
                    "%d executors must have intact logs that end on the same block, or a saved block may be missed. %s"
                            .formatted(
                                    executors.liveQuorum(),
                                    executors.seated().stream()
                                            .map(this::describe)
                                            .collect(Collectors.joining(", "))));
        }
        boolean holdsBase = base == null
                ? agreed.get()
                        .block()
                        .equals(BlockHeader.first(verifier.epoch()).digest())
                : baseIn(verifier, agreed.get(), base).isPresent();
        return holdsBase
                ? Optional.empty()
                : Optional.of("the survey lacks block %d with its finalization. Make it again"
                        .formatted(agreed.get().height()));
    }

    private String describe(NodeId executor) {
        LastFinal end = answers.get(executor);
        if (end == null) {
            return executor + " did not answer";
        }
        return end.complete()
                ? "%s ends on block %d (%.8s)".formatted(executor, end.height(), end.block())
                : executor + " may have forgotten a block";
    }
}
