package granary.client.file;

import granary.client.GranaryClient;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.state.Seal;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A payee's proof of payment, as a JSON file. A payee has never seen the transaction, so the file holds all the entries
 * that it made in the payee's account. They follow each other in the account's hash chain, so the links to their two
 * neighbours prove that none is left out. The proofs of the account and its asset say what the amounts are amounts of.
 *
 * @param chain the account's entry before the transaction, if it has one, and then the transaction's own. Its later
 *     entry is the account's next. Without one, the account's own head must be the transaction's last entry
 */
public record PaymentFile(EntryChainPage chain, RecordProof account, RecordProof asset) implements ProofFile {
    private static final String FORMAT = "granary-payment-2";

    public PaymentFile {
        MalformedException.require(account.account().isPresent(), "the account is not shown to exist");
        Account owner = account.account().orElseThrow();
        MalformedException.require(
                asset.key().equals(new RecordKey.OfAsset(owner.asset()))
                        && asset.record().isPresent(),
                "the account's asset is not shown");
        requireWhole(chain, owner);
    }

    /**
     * Takes one transaction's receipt from a statement. The result is empty if the transaction made no entry there.
     *
     * @param prove fetches an entry's own proof, which is needed for the one that follows the transaction's
     */
    public static Optional<PaymentFile> of(
            AccountStatement statement, TransactionKey transaction, Function<Entry, EntryProof> prove) {
        List<Entry> own = statement.entries().stream()
                .filter(entry -> isMadeBy(transaction, entry))
                .toList();
        if (own.isEmpty()) {
            return Optional.empty();
        }
        List<Entry> all = statement.chain().entries();
        int start = all.indexOf(own.getFirst());
        int end = start + own.size();
        Optional<EntryProof> later = end < all.size()
                ? Optional.of(prove.apply(all.get(end)))
                : statement.chain().later();
        var chain = new EntryChainPage(all.subList(Math.max(0, start - 1), end), later);
        return Optional.of(new PaymentFile(chain, statement.accountProof(), statement.assetProof()));
    }

    /**
     * Reads from the ledger the receipt of the transaction that made an entry, and waits for it. The result is empty
     * unless that entry is the account's. It is empty for an expiry too, which no transaction made.
     *
     * @param sequence the entry's number, as the account's statement or its member's feed shows it
     * @param timeout is asked anew before each read
     * @throws java.util.concurrent.CompletionException if a read timed out
     */
    public static Optional<PaymentFile> fetch(
            GranaryClient client, long account, long sequence, Supplier<Duration> timeout) {
        BiFunction<Integer, Long, Optional<EntryProof>> read = (member, at) ->
                client.feed(member, at, Duration.ZERO, timeout.get()).join().first();
        return client.account(account, timeout.get())
                .join()
                .account()
                .flatMap(owner -> read.apply(owner.member(), sequence))
                .map(EntryProof::entry)
                .filter(entry -> entry.account() == account && entry.kind() != Entry.Kind.EXPIRY)
                .flatMap(entry -> client.statement(account, entry.timeMillis(), entry.timeMillis() + 1, timeout.get())
                        .join()
                        .flatMap(ofItsBlock -> of(
                                ofItsBlock,
                                entry.transaction(),
                                next -> read.apply(next.member(), next.sequence())
                                        .orElseThrow())));
    }

    /** Verifies the file offline. Throws {@link MalformedException} only if the text is not a JSON object at all. */
    public static FileVerdict<PaymentFile> check(String json, Verifier verifier) {
        return ProofJson.check(
                json,
                FORMAT,
                verifier,
                (proof, own) ->
                        ProofJson.decode(proof, "payment", PaymentFile::read).verify(own));
    }

    public TransactionKey transaction() {
        return chain.entries().getLast().transaction();
    }

    /** Returns all the entries that the transaction made in the account, oldest first. */
    public List<Entry> entries() {
        return chain.entries().stream()
                .filter(entry -> isMadeBy(transaction(), entry))
                .toList();
    }

    public String reference() {
        return chain.entries().getLast().reference();
    }

    /** Returns the height of the newest seal in the file. */
    public long height() {
        return Stream.concat(chain.later().map(EntryProof::seal).stream(), Stream.of(account.seal(), asset.seal()))
                .mapToLong(Seal::height)
                .max()
                .orElseThrow();
    }

    public AssetId assetId() {
        return account.account().map(Account::asset).orElseThrow();
    }

    public int scale() {
        return asset.record(Asset.class).orElseThrow().goods().scale();
    }

    /** Returns what the file proves, as JSON. */
    public ObjectNode fields() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("id", transaction().id().toString())
                .put("outcome", "settled")
                .put("account", chain.entries().getLast().account())
                .put("asset", assetId().toString())
                .put("reference", reference());
        ArrayNode list = json.putArray("entries");
        entries()
                .forEach(entry -> EntryJson.putLink(list.addObject(), entry)
                        .put("kind", entry.kind().toString())
                        .put("counterparty", entry.counterparty())
                        .put("amount", EntryJson.amount(entry.amount(), scale()))
                        .put("held_amount", EntryJson.amount(entry.heldAmount(), scale()))
                        .put("origin", Long.toString(entry.transaction().origin()))
                        .put("height", entry.height())
                        .put("position", entry.position())
                        .put("time", Instant.ofEpochMilli(entry.timeMillis()).toString()));
        return json;
    }

    @Override
    public boolean isHistoric(Epoch known) {
        return EpochSpan.of(chain, account, asset).isHistoric(known);
    }

    @Override
    public String toJson(Epoch known) {
        var proof = new LayoutWriter().put(chain).put(account).put(asset);
        ObjectNode json = ProofJson.begin(FORMAT, known).setAll(fields());
        ObjectNode parts = json.putObject("proof").put("payment", HexFormat.of().formatHex(proof.toArray()));
        HandoverFile.putInto(parts, EpochSpan.of(chain, account, asset).newest(), known);
        return json.toPrettyString() + "\n";
    }

    public static PaymentFile read(LayoutReader in) {
        return new PaymentFile(EntryChainPage.read(in), RecordProof.read(in), RecordProof.read(in));
    }

    /** An id is unique only under its origin, so the whole key counts. An expiry only names the hold's transaction. */
    private static boolean isMadeBy(TransactionKey transaction, Entry entry) {
        return entry.transaction().equals(transaction) && entry.kind() != Entry.Kind.EXPIRY;
    }

    private static void requireWhole(EntryChainPage chain, Account owner) {
        List<Entry> all = chain.entries();
        MalformedException.require(
                !all.isEmpty() && all.getLast().kind() != Entry.Kind.EXPIRY, "it shows no entry of a transaction");
        TransactionKey transaction = all.getLast().transaction();
        Optional<Entry> later = chain.later().map(EntryProof::entry);
        Hash head = later.map(Entry::previous).orElse(owner.entries());
        for (Entry entry : all.reversed()) {
            MalformedException.require(
                    entry.account() == owner.number() && entry.hash().equals(head),
                    "the entries are not an unbroken part of the account's chain");
            head = entry.previous();
        }
        MalformedException.require(
                all.stream().skip(1).allMatch(entry -> isMadeBy(transaction, entry)),
                "an entry is of another transaction");
        MalformedException.require(
                (head.equals(Hash.ZERO) || !isMadeBy(transaction, all.getFirst()))
                        && later.filter(entry -> isMadeBy(transaction, entry)).isEmpty(),
                "it does not show that these are all the transaction's entries");
    }

    /** The chain hangs from the later entry or from the account, so only those need a seal. */
    private PaymentFile verify(Verifier verifier) {
        chain.later().ifPresent(later -> {
            var seal = verifier.execution().seal(later.seal()).orThrow();
            verifier.execution()
                    .entries(seal, later.block(), List.of(later.proven()))
                    .orThrow();
        });
        verifier.register().record(account).orThrow();
        verifier.register().record(asset).orThrow();
        verifier.statements().dated(chain, account.seal()).orThrow();
        return this;
    }
}
