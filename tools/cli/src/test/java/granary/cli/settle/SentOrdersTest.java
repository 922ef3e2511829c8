package granary.cli.settle;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SentOrdersTest {
    private final TransactionId id = TransactionId.at(1, new SecureRandom());

    @TempDir
    Path dir;

    @Test
    void aTryThatIsOvertakenWhileItReadsSendsTheOthersOrder() {
        var sent = new SentOrders(dir);

        SignedOrder ofSlowTry = sent.keptOr(id, "place", () -> {
            sent.keptOr(id, "place", () -> order("quick"));
            return order("slow");
        });

        assertThat(ofSlowTry.sentences()).containsExactly("quick");
        assertThat(sent.keptOr(id, "place", () -> order("later")).sentences()).containsExactly("quick");
    }

    @Test
    void aCorrectedRequestKeepsItsOwnFirstOrder() {
        var sent = new SentOrders(dir);
        sent.keptOr(id, "place", () -> order("wrong key"));
        sent.keptOr(id, "place --key[right]", () -> order("settled"));

        assertThat(sent.keptOr(id, "place --key[right]", () -> order("later")).sentences())
                .containsExactly("settled");
    }

    private SignedOrder order(String sentence) {
        Signer key = Ed25519.SCHEME.signer(new byte[32]);
        var body = new TransactionBody(
                0, id, 1, List.of(key.publicKey()), List.of(new Operation.Transfer(1, 2, 3)), "", Bytes.EMPTY);
        var authorisation = new Authorisation(key.sign(new byte[0]), 0, 1, MerklePath.EMPTY);
        return new SignedOrder(Transaction.of(body, List.of(authorisation)), List.of(sentence));
    }
}
