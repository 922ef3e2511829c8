package granary.cli.settle;

import granary.cli.folder.KeyNames;
import granary.client.sign.Wallet;
import granary.client.trade.Draft;
import granary.client.trade.ProofBundle;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that set a transaction's reference, memo, window and signers. */
final class DraftOptions {
    @Option(
            names = "--reference",
            paramLabel = "TEXT",
            description =
                    "What the payee will see in its feed, statement and receipt, such as an invoice's number. At most 140 bytes. Every member can read it.")
    private String reference = "";

    @Option(
            names = "--memo",
            paramLabel = "TEXT",
            description =
                    "A note that is signed and stored with the transaction. No feed or statement shows it: for that, use --reference.")
    private String memo = "";

    @Mixin
    private DraftTimes times;

    @Option(
            names = "--signer",
            paramLabel = "KEY",
            description = "Where there is a choice of keys, one that is to sign: a name, or a public key. Repeatable.")
    private List<String> signers = new ArrayList<>();

    boolean hasTimes() {
        return times.areGiven();
    }

    String reference() {
        try {
            return References.require(reference);
        } catch (MalformedException e) {
            throw new SetupException("--reference: " + e.getMessage(), e);
        }
    }

    Bytes memo() {
        byte[] bytes = memo.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > Transaction.MAX_BYTES) {
            throw new SetupException(
                    "--memo is too long: a whole transaction has at most " + Transaction.MAX_BYTES + " bytes");
        }
        return Bytes.wrap(bytes);
    }

    /** The local clock may be slow, so the ledger is asked too. A clock that is much too fast fails that read. */
    static long nowMillis(ProofBundle proofBundle) {
        return Math.max(proofBundle.proofOf(new RecordKey.OfBook(0)).seal().timeMillis(), System.currentTimeMillis());
    }

    TransactionId newId(Genesis genesis, long nowMillis) {
        return times.newId(genesis, nowMillis);
    }

    long closesMillis(TransactionId id, Genesis genesis) {
        return times.closesMillis(id, genesis);
    }

    Draft draft(
            TransactionId id,
            List<Operation> operations,
            ProofBundle proofBundle,
            Wallet wallet,
            KeyNames names,
            List<PublicKey> atHand) {
        List<PublicKey> preferred = Stream.concat(atHand.stream(), names.publicKeys(signers).stream())
                .toList();
        return times.withDeadline(Draft.of(id, operations, reference(), memo(), proofBundle, wallet, preferred));
    }
}
