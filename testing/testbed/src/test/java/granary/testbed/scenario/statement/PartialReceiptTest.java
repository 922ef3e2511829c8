package granary.testbed.scenario.statement;

import static granary.testbed.scenario.statement.IndexedLedger.PAYEE;
import static granary.testbed.scenario.statement.IndexedLedger.PAYER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.file.FileVerdict;
import granary.client.file.PaymentFile;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A payee's receipt shows all that a transaction did to the account. Here each pays 900,000 in and out again. */
class PartialReceiptTest {
    private final IndexedLedger books = IndexedLedger.withIndexers(1);
    private final Genesis genesis = books.world.genesis();

    @Test
    void theFirstTheLastAndATransactionBetweenThemEachGetAWholeReceipt() {
        List<TransactionKey> keys = List.of(thereAndBack(), thereAndBack(), thereAndBack());
        AccountStatement whole = books.statement(PAYEE, 0, Long.MAX_VALUE);

        for (int at = 0; at < keys.size(); at++) {
            long millis = whole.entries().get(2 * at).timeMillis();
            for (AccountStatement statement : List.of(whole, books.statement(PAYEE, millis, millis + 1))) {
                PaymentFile file =
                        PaymentFile.of(statement, keys.get(at), this::prove).orElseThrow();

                assertThat(file.entries()).map(Entry::amount).containsExactly(900_000L, -900_000L);
                assertThat(PaymentFile.check(
                                file.toJson(genesis), books.world.keys().verifier()))
                        .isEqualTo(new FileVerdict.Genuine<>(file));
            }
        }
    }

    @Test
    void noReceiptShowsTheCreditAndHidesTheDebit() {
        thereAndBack();
        AccountStatement statement = books.statement(PAYEE, 0, Long.MAX_VALUE);
        List<Entry> credit = statement.entries().subList(0, 1);

        for (Optional<EntryProof> later : List.of(
                Optional.<EntryProof>empty(),
                Optional.of(prove(statement.entries().getLast())))) {
            assertThatThrownBy(() -> new PaymentFile(
                            new EntryChainPage(credit, later), statement.accountProof(), statement.assetProof()))
                    .isInstanceOf(MalformedException.class);
        }
    }

    private EntryProof prove(Entry entry) {
        return books.feed(entry.sequence()).first().orElseThrow();
    }

    private TransactionKey thereAndBack() {
        List<Signer> signers =
                Stream.of(PAYER, PAYEE).map(books.world.keys()::accountSigner).toList();
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                TransactionId.at(books.world.wallMillis(), books.world.random()),
                PAYER,
                signers.stream().map(Signer::publicKey).toList(),
                List.of(new Operation.Transfer(PAYER, PAYEE, 900_000), new Operation.Transfer(PAYEE, PAYER, 900_000)),
                Bytes.EMPTY);
        Transaction transaction =
                Transaction.signTogether(genesis, List.of(body), signers).getFirst();
        Answer.Saved saved = books.ledger.save(transaction);
        assertThat(saved).isInstanceOf(Answer.Settled.class);
        books.client.machine().raiseFloor(saved.height());
        return transaction.key();
    }
}
