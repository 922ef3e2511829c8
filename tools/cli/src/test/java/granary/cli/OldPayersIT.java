package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedPayer;
import granary.migrate.OldJournal;
import granary.protocol.transaction.TransactionBody;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The payers of 0.2.0, which kept what they had paid in journals of their own. */
@Slow(seconds = 150)
@Cores(2)
class OldPayersIT extends OldPayers {
    @Override
    String build() {
        return "0.2.0";
    }

    /** The gateway's journal is a {@code PaymentJournal} too, so it can stand for a program's. */
    @Test
    void aJavaProgramPaysNothingUntilItsJournalIsImportedAndThenGetsItsOldAnswer() {
        Path net = ledger.granary.dir();
        try (LedgerAccess access = LedgerAccess.open(net);
                var session = new ClientSession(access, access.defaultMember());
                var keyed = KeyedPayer.open(
                        dir.resolve("program"),
                        session.client(),
                        access.genesis(),
                        access.defaultMember(),
                        access.clientKey(access.defaultMember()))) {
            TransactionBody old;
            try (var journal = OldJournal.open(net.resolve("gateway/journal"), access.genesis())
                    .orElseThrow()) {
                old = journal.signedUnder("invoice-1")
                        .orElseThrow()
                        .transactions()
                        .getFirst()
                        .body();
            }
            Supplier<KeyAnswer> retry = () -> keyed.submit(
                    "invoice-1",
                    old.origin(),
                    old.operations(),
                    old.reference(),
                    List.of(access.accountKey(old.origin())),
                    Duration.ofMinutes(2));

            assertThatThrownBy(retry::get).hasMessageContaining("granary upgrade --java-journals");
            assertThat(ledger.granary
                            .offline("upgrade --java-journals " + net.resolve("mistyped"))
                            .err())
                    .contains("has no journal");
            ledger.granary
                    .offline("upgrade --java-journals " + net.resolve("gateway/journal"))
                    .done();
            assertThat(ledger.granary
                            .offline("upgrade --java-journals")
                            .done()
                            .get("journals")
                            .asInt())
                    .isZero();

            assertThat(retry.get()).isInstanceOfSatisfying(KeyAnswer.Used.class, used -> {
                assertThat(used.paid()).isTrue();
                assertThat(used.use().transaction().id()).isEqualTo(old.id());
            });
        }
    }
}
