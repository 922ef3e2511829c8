package granary.cli.settle;

import granary.client.keys.Attempt;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.sign.SharedSigning;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.member.accounts.ImportKeys;
import granary.member.accounts.ImportRow;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Builds and signs the transactions that open imported accounts and issue their balances. It serves one thread at a time. */
record ImportSigner(int member, Signer memberKey, Wallet wallet, ProofBundle proofBundle, ImportKeys keys) {
    private static final String REFERENCE = "Opening balance";

    /** A claim's first key is used even by a refusal, so it is random, and each row has one of the others. */
    private static final int ROWS_IN_A_TRANSACTION = Claim.MAX_KEYS - 1;

    /** Returns the rows of each transaction. They have one asset, and the first row is in the first transaction. */
    static List<List<ImportRow>> groups(List<ImportRow> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(row -> row.opening().asset(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(alike -> alike.stream().gather(Gatherers.windowFixed(ROWS_IN_A_TRANSACTION)))
                .toList();
    }

    /** Leaves out the rows that another process has imported meanwhile. A group with none left gets a note. */
    List<Transaction> sign(Attempt attempt, List<List<ImportRow>> groups) {
        var bodies = new ArrayList<TransactionBody>();
        Map<List<PublicKey>, List<Signer>> signersOf = new HashMap<>();
        for (int index : attempt.open()) {
            List<ImportRow> rows = groups.get(index).stream()
                    .filter(row -> !keys.isImported(row, attempt.view()))
                    .toList();
            List<Signer> signers = signers(rows);
            List<PublicKey> publicKeys = signers.stream().map(Signer::publicKey).toList();
            signersOf.put(publicKeys, signers);
            bodies.add(
                    rows.isEmpty()
                            ? attempt.note(index, KeyedNote.NO_CONTENT, List.of(), new Note.Cancelled())
                            : body(attempt, index, rows, publicKeys));
        }
        return SharedSigning.signGroups(
                proofBundle.genesis(),
                bodies,
                TransactionBody::signers,
                group -> Objects.requireNonNull(signersOf.get(group.getFirst().signers())));
    }

    private TransactionBody body(Attempt attempt, int index, List<ImportRow> rows, List<PublicKey> signers) {
        return new TransactionBody(
                        TransactionBody.networkTag(proofBundle.genesis()),
                        attempt.newId(),
                        Origins.ofMember(member),
                        signers,
                        rows.stream().flatMap(row -> row.operations().stream()).toList(),
                        REFERENCE,
                        Bytes.EMPTY)
                .withClaim(attempt.claim(
                        index, KeyedNote.NO_CONTENT, rows.stream().map(keys::of).toList(), Bytes.EMPTY));
    }

    private List<Signer> signers(List<ImportRow> rows) {
        var signers = new LinkedHashMap<PublicKey, Signer>();
        signers.put(memberKey.publicKey(), memberKey);
        if (rows.stream()
                .anyMatch(row -> row.balance() > 0
                        || proofBundle.asset(row.opening().asset()).needsIssuerToOpen(member))) {
            AssetId asset = rows.getFirst().opening().asset();
            wallet.signersFor(proofBundle.account(proofBundle.asset(asset).issuer()))
                    .forEach(issuer -> signers.putIfAbsent(issuer.publicKey(), issuer));
        }
        return List.copyOf(signers.values());
    }
}
