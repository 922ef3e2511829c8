package granary.cli.folder;

import granary.gateway.watch.TransactionArchive;
import granary.migrate.OldPayer;
import granary.migrate.Upgrade;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.KeyLog;
import granary.runtime.ClientRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects the upgrade of one member's payers from release 0.2 to a folder. */
public final class MemberUpgrade {
    private MemberUpgrade() {}

    public static Upgrade begin(
            LedgerAccess ledger, int member, ClientSession session, ClientRuntime runtime, Consumer<String> progress) {
        var archive = new TransactionArchive(runtime, session.client()::directory, ledger.clientKey(member));
        return new Upgrade(
                ledger.dir().resolve(ClientSession.KEY_CACHE),
                session.client(),
                (height, wanted, timeLeft) -> archive.fetch(height, wanted, timeLeft, _ -> {}),
                ledger.claimant(member, KeyLog.REQUESTS),
                progress);
    }

    /**
     * Upgrades a member of a local network, unless that has been done. All its processes have been restarted, so an old
     * transaction can be left only in a batch that had been cut.
     */
    public static void onLocalNetwork(
            LedgerAccess ledger, int member, Supplier<List<OldPayer>> payers, Consumer<String> progress) {
        if (!ledger.genesis().predatesPaymentKeys()
                || !ledger.claimant(member, KeyLog.REQUESTS).predatesPaymentKeys()) {
            return;
        }
        try (var session = new ClientSession(ledger, member);
                var runtime = new ClientRuntime(1);
                Upgrade upgrade = begin(ledger, member, session, runtime, progress)) {
            if (!upgrade.isDone()) {
                progress.accept("Upgrading member %d's payers from release 0.2.".formatted(member));
                Timing timing = ledger.genesis().timing();
                var _ = upgrade.run(
                        ledger.dir(),
                        payers.get(),
                        Duration.ofMillis(timing.batchLifetimeMillis() + timing.idSkewMillis()));
            }
        }
    }
}
