package granary.cli.operate;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommonOptions;
import granary.client.trade.TradeException;
import granary.files.settings.HostAndPort;
import granary.member.charter.NewestDirectory;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.runtime.DirectoryFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options of a command that first brings its folder's directory up to date. */
final class DirectoryOptions {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Option(
            names = "--contact",
            paramLabel = "HOST:PORT",
            description = "Any node's address, if none that this folder knows is still in use.")
    private List<String> contacts = new ArrayList<>();

    LedgerAccess open(CommonOptions common) {
        return LedgerAccess.open(common.dir(), contacts());
    }

    List<Address> contacts() {
        return contacts.stream()
                .map(HostAndPort::parse)
                .map(at -> new Address(at.host(), at.port()))
                .toList();
    }

    /** Returns what the nodes know, and keeps it in the folder. Throws if none answers. */
    static Directory fetch(LedgerAccess ledger) {
        return tryToFetch(ledger)
                .orElseThrow(() -> new TradeException(
                        TradeException.Reason.UNANSWERED,
                        "no node answered. " + ClientSession.advice(ledger)
                                + " If all have moved, name one with --contact"));
    }

    static Optional<Directory> tryToFetch(LedgerAccess ledger) {
        Optional<Directory> newest = NewestDirectory.askedOf(ledger.operator(), TIMEOUT);
        newest.ifPresent(directory -> DirectoryFile.write(DirectoryFile.beside(ledger.genesisFile()), directory));
        return newest;
    }
}
