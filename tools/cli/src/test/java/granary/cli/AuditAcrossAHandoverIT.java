package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.client.NodeQueries;
import granary.localnet.LocalNetwork;
import granary.member.audit.Audit;
import granary.member.audit.AuditStart;
import granary.member.charter.NewestDirectory;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Attestation;
import granary.runtime.ClientRuntime;
import granary.testkit.Slow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Retired keys can feed a false chain to any client that lacks their epoch's handover. */
@Slow(seconds = 60)
@Timeout(900)
class AuditAcrossAHandoverIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void aCommandKeepsTheHandoverAndAnEarlierAuditDoubtsItsOwnBlocks(@TempDir Path dir) throws Exception {
        var granary = new Terminal(dir.resolve("network"));
        granary.offline("up --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(granary.dir());
                LedgerAccess unaware = LedgerAccess.open(
                        Terminal.ofMember(dir.resolve("unaware"), network, 8).dir());
                LedgerAccess early = LedgerAccess.open(
                        Terminal.ofMember(dir.resolve("early"), network, 9).dir());
                var runtime = new ClientRuntime(1);
                var audit = new Audit(
                        runtime,
                        early.clientKey(9),
                        new NodeQueries(early.operator(), early.verifier()),
                        AuditStart.atGenesis(
                                early.genesis(),
                                AccountsFile.readBeside(early.genesis(), network.genesisFile()),
                                false),
                        TIMEOUT)) {
            Attestation last = audit.run(OptionalLong.of(1), (_, _) -> {}).last();
            Optional<Attestation> ofAnotherBlock = Optional.of(
                    new Attestation(1, last.stateRoot(), last.timeMillis(), last.stateRoot(), last.resultsRoot()));
            Optional<Attestation> ofAnotherRoot =
                    Optional.of(new Attestation(1, last.block(), last.timeMillis(), last.block(), last.resultsRoot()));
            assertThat(audit.mayHaveReplayedFalseBlocks(ofAnotherBlock)).isFalse();

            granary.offline("amend --capacity 90000").done();

            readInEpochOne(unaware);
            assertThat(unaware.directorySource().directory().epoch().number()).isOne();
            assertThat(unaware.operator().directory().epoch().number()).isOne();
            NewestDirectory.awaitEpoch(epoch -> epoch.number() == 1, early.operator(), TIMEOUT);
            assertThat(audit.mayHaveReplayedFalseBlocks(ofAnotherBlock)).isTrue();
            assertThat(audit.mayHaveReplayedFalseBlocks(ofAnotherRoot)).isFalse();
        } finally {
            granary.offline("down").done();
        }
    }

    private static void readInEpochOne(LedgerAccess ledger) {
        try (var session = new ClientSession(ledger, ledger.defaultMember())) {
            long sealedIn;
            do {
                sealedIn = session.read(TIMEOUT, (client, left) -> client.read(LeafRange.of(0), left))
                        .orElseThrow()
                        .seal()
                        .epoch();
            } while (sealedIn == 0);
        }
    }
}
