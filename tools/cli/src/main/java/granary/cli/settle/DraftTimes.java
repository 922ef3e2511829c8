package granary.cli.settle;

import granary.cli.terminal.TimeArgument;
import granary.client.trade.Draft;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.TransactionId;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say from when and until when a draft is valid. */
final class DraftTimes {
    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "When a draft becomes valid (default: now), " + TimeArgument.FORMS + ".")
    private @Nullable String opens;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "A draft's deadline, up to ten hours after that. It can settle, or be called off, at any moment until then. Without this it lasts five minutes.")
    private @Nullable String until;

    /** It is read when the id is made, so that the id and the ticket agree on a time from now. */
    private @Nullable Instant deadline;

    boolean areGiven() {
        return opens != null || until != null;
    }

    TransactionId newId(Genesis genesis, long nowMillis) {
        if (until != null) {
            deadline = TimeArgument.ahead(until, nowMillis);
        }
        if (opens != null) {
            return Draft.idOpeningAt(
                    genesis, TimeArgument.ahead(opens, nowMillis).toEpochMilli());
        }
        return Draft.idClosingBy(genesis, nowMillis, deadlineMillis().orElse(Long.MAX_VALUE));
    }

    /** The last ledger time at which the draft with the id that {@link #newId} gave can run. */
    long closesMillis(TransactionId id, Genesis genesis) {
        return deadlineMillis().orElse(id.closesMillis(genesis.timing()));
    }

    Draft withDeadline(Draft draft) {
        return deadlineMillis().map(draft::until).orElse(draft);
    }

    private Optional<Long> deadlineMillis() {
        return Optional.ofNullable(deadline).map(Instant::toEpochMilli);
    }
}
