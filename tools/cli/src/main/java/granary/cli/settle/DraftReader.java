package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.TradeException;
import granary.custody.KeyFolder;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.GenesisFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Opens and verifies a draft offline, with a party's folder or with only genesis and a key. */
final class DraftReader {
    /** A verified draft, and the reader's keys that may sign it. */
    record Opened(Draft draft, List<Signer> keys) {
        DraftSummary words() {
            return DraftSummary.of(draft, keys.stream().map(Signer::publicKey).collect(Collectors.toSet()));
        }
    }

    @Parameters(paramLabel = "FILE", description = "The draft.")
    Path file;

    @Option(names = "--genesis", paramLabel = "FILE", description = "The network's genesis file, if --dir has none.")
    private @Nullable Path genesisFile;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "Your key: a name or a file (default: all of the folder's). Repeatable.")
    private List<String> keys = new ArrayList<>();

    Opened open(CommonOptions common) {
        List<Signer> given = new KeyNames(common).signers(keys);
        if (genesisFile != null) {
            Draft draft = DraftFiles.read(file, GenesisFile.read(genesisFile));
            return new Opened(draft, given.isEmpty() ? namedIn(draft, new KeyFolder(common.dir())) : given);
        }
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            Draft draft = withHolds(DraftFiles.read(file, ledger.epoch()), ledger);
            return new Opened(draft, given.isEmpty() ? draft.signersIn(ledger.wallet()) : given);
        }
    }

    /** Only a clearing that lacks the proofs of its holds needs the network. */
    private static Draft withHolds(Draft draft, LedgerAccess ledger) {
        if (!draft.lacksProofsOfHolds()) {
            return draft;
        }
        try (var session = new ClientSession(ledger, ledger.defaultMember())) {
            return draft.withHoldsFrom(session.proofBundle(new TimeoutOption().deadline()));
        } catch (TradeException e) {
            if (e.reason() != TradeException.Reason.UNANSWERED) {
                throw e;
            }
            return draft;
        }
    }

    private static List<Signer> namedIn(Draft draft, KeyFolder folder) {
        return draft.body().signers().stream()
                .flatMap(key -> folder.find(key).stream())
                .toList();
    }
}
