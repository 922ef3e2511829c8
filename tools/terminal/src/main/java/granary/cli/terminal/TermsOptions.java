package granary.cli.terminal;

import static java.util.Objects.requireNonNullElse;

import granary.member.ceremony.NetworkTerms;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options for a new network's capacity, dispersers, timing, volumes and pruning. */
public final class TermsOptions {
    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "The most transfers a second, from which an executor's heap follows (default: 70000).")
    private @Nullable Integer capacity;

    @Option(
            names = "--dispersers",
            paramLabel = "N",
            description = "Storage nodes that disperse for members; 0 puts each member in its own lane (default: 9).")
    private @Nullable Integer dispersers;

    @Option(names = "--tick", paramLabel = "MS", description = "How often batches and blocks are made (default: 100).")
    private @Nullable Long tickMillis;

    @Option(
            names = "--delay-bound",
            paramLabel = "MS",
            description = "The longest that an honest message should take, handling included (default: 50).")
    private @Nullable Long delayMillis;

    @Option(
            names = "--volume-blocks",
            paramLabel = "N",
            description = "Blocks in each file of closed history; fewer are for tests (default: 8192).")
    private @Nullable Integer volumeBlocks;

    @Mixin
    private PruningOptions pruning = new PruningOptions();

    public NetworkTerms givenOr(NetworkTerms otherwise) {
        return new NetworkTerms(
                requireNonNullElse(capacity, otherwise.capacity()),
                requireNonNullElse(dispersers, otherwise.dispersers()),
                requireNonNullElse(tickMillis, otherwise.tickMillis()),
                requireNonNullElse(delayMillis, otherwise.delayMillis()),
                requireNonNullElse(volumeBlocks, otherwise.volumeBlocks()),
                pruning.givenOr(otherwise.pruning()));
    }
}
