package granary.client.trade;

import granary.client.GranaryClient;
import granary.client.trade.TradeException.Reason;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.StepAccounts;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Fetches and caches the verified records that one request needs, each with its Merkle proof. The first look-up of a
 * record blocks, and the record is never read again. This class is not thread-safe.
 */
public final class ProofBundle implements StepAccounts.Records {
    /** A source of proofs. It must return only proofs that have been verified, and are for the key that was asked. */
    public interface Source {
        RecordProof record(RecordKey key);

        /** Returns the proofs in the keys' order. */
        default List<RecordProof> records(List<RecordKey> keys) {
            return keys.stream().map(this::record).toList();
        }
    }

    /** Finds the present once, before the first record or the epoch is asked for. */
    private static final class PresentRecords implements Source, Entries {
        private final Supplier<Duration> timeLeft;
        private final FeedEntries entries = new FeedEntries(this::pageFrom);
        private GranaryClient client;

        PresentRecords(GranaryClient client, Supplier<Duration> timeLeft) {
            this.client = client;
            this.timeLeft = timeLeft;
        }

        GranaryClient reader() {
            client = await(client.caughtUp(timeLeft.get()));
            return client;
        }

        @Override
        public RecordProof record(RecordKey key) {
            return await(reader().record(key, timeLeft.get())).proof();
        }

        @Override
        public List<RecordProof> records(List<RecordKey> keys) {
            return await(reader().records(keys, timeLeft.get()));
        }

        @Override
        public Optional<EntryProof> entry(Account account, long sequence) {
            return entries.entry(new FeedPlace(account.member(), sequence));
        }

        @Override
        public List<Entry> fetch(List<FeedPlace> places, Map<FeedPlace, EntryProof> progress) {
            return entries.fetch(places, progress);
        }

        private CompletableFuture<FeedPage> pageFrom(FeedPlace start) {
            return reader().feed(start.member(), start.sequence(), Duration.ZERO, timeLeft.get());
        }
    }

    /** An entry's place in its member's feed. */
    public record FeedPlace(int member, long sequence) {}

    /** A source of verified entries, by their account and their number in its member's feed. It may give another account's entry. */
    public interface Entries {
        Optional<EntryProof> entry(Account account, long sequence);

        /** Gets these entries ready, if that is quicker than asking for each, and returns those that it then has. */
        default List<Entry> fetch(List<FeedPlace> places, Map<FeedPlace, EntryProof> progress) {
            return List.of();
        }
    }

    private static final int READS_AT_ONCE = 256;
    private static final int SPARE_NUMBERS = 1 << 20;
    private static final Entries NO_ENTRIES = (_, _) -> Optional.empty();

    private final Genesis genesis;
    private final Supplier<Epoch> known;
    private final Supplier<Epoch> ofProofs;
    private final Source source;
    private final Entries entries;
    private final Map<RecordKey, RecordProof> records = new LinkedHashMap<>();
    /** Accounts that were verified elsewhere, and whose proofs were not kept. */
    private Map<Long, Account> proofless = Map.of();

    public ProofBundle(Epoch known, Source source) {
        this(known.genesis(), () -> known, source);
    }

    /** @param known gives an epoch that is no older than any proof which the source has returned */
    public ProofBundle(Genesis genesis, Supplier<Epoch> known, Source source) {
        this(genesis, known, source, NO_ENTRIES);
    }

    /** Only a bundle with a source of entries can make a return. */
    public ProofBundle(Genesis genesis, Supplier<Epoch> known, Source source, Entries entries) {
        this(genesis, known, known, source, entries);
    }

    private ProofBundle(
            Genesis genesis, Supplier<Epoch> known, Supplier<Epoch> ofProofs, Source source, Entries entries) {
        this.entries = entries;
        this.genesis = genesis;
        this.known = known;
        this.ofProofs = ofProofs;
        this.source = source;
    }

    /** Each look-up may take as long as the timeout. */
    public static ProofBundle from(Genesis genesis, GranaryClient client, Duration timeout) {
        return from(genesis, client, () -> timeout);
    }

    /** Each look-up asks anew how long it may take, so that one deadline can bound them all. */
    public static ProofBundle from(Genesis genesis, GranaryClient client, Supplier<Duration> timeLeft) {
        if (!genesis.network().equals(client.epoch().network())) {
            throw new IllegalArgumentException("the client is of another network");
        }
        var present = new PresentRecords(client, timeLeft);
        return new ProofBundle(genesis, () -> present.reader().epoch(), present, present);
    }

    /** Makes a bundle that has these verified proofs and can fetch no more. */
    static ProofBundle of(Epoch known, List<RecordProof> records) {
        var bundle = new ProofBundle(
                known.genesis(),
                () -> known,
                () -> known.at(records.stream()
                        .filter(proof -> !(proof.key() instanceof RecordKey.OfHold))
                        .mapToLong(proof -> proof.seal().epoch())
                        .max()
                        .orElse(known.number())),
                key -> {
                    throw Reason.BAD_DRAFT.because(
                            key instanceof RecordKey.OfAccount(long number)
                                    ? "it has no proof of account " + number
                                    : "it has no proof of an asset or hold that it names");
                },
                NO_ENTRIES);
        records.forEach(proof -> bundle.records.putIfAbsent(proof.key(), proof));
        return bundle;
    }

    public Genesis genesis() {
        return genesis;
    }

    /** The newest epoch that the proofs may be of. */
    public Epoch epoch() {
        return known.get();
    }

    /** The epoch whose members a draft with these proofs names, whatever charters have followed. Proofs of holds may be added later, and do not count. */
    Epoch epochOfProofs() {
        return ofProofs.get();
    }

    public RecordProof proofOf(long account) {
        return proofOf(new RecordKey.OfAccount(account));
    }

    public RecordProof proofOf(RecordKey key) {
        return records.computeIfAbsent(key, source::record);
    }

    /** Looks these records up side by side, so that they are at hand later. */
    public void fetch(List<RecordKey> keys) {
        keys.stream()
                .filter(key -> !records.containsKey(key))
                .gather(Gatherers.windowFixed(READS_AT_ONCE))
                .forEachOrdered(some -> source.records(some).forEach(proof -> records.put(proof.key(), proof)));
    }

    /**
     * Does the same for entries, and returns those that exist.
     *
     * @param progress has any verified proofs from an earlier try, and is given each further one as it comes
     */
    public List<Entry> fetchEntries(List<FeedPlace> places, Map<FeedPlace, EntryProof> progress) {
        return entries.fetch(places, progress);
    }

    /**
     * Returns a bundle that reads from this one, but has these verified accounts already. It is for a signer of many transactions,
     * who reads accounts by ranges. A draft that is made from it cannot be passed on, since it lacks their proofs.
     */
    public ProofBundle withAccounts(Map<Long, Account> verified) {
        ProofBundle with = extract();
        with.proofless = verified;
        return with;
    }

    public Account account(long number) {
        Account verified = proofless.get(number);
        if (verified != null) {
            return verified;
        }
        if (number < 0) {
            throw Reason.UNKNOWN_ACCOUNT.because("there is no account " + number + ": their numbers start at 0");
        }
        return proofOf(number)
                .account()
                .orElseThrow(() -> Reason.UNKNOWN_ACCOUNT.because("there is no account " + number));
    }

    public Asset asset(AssetId id) {
        return proofOf(new RecordKey.OfAsset(id))
                .record(Asset.class)
                .orElseThrow(() -> Reason.UNKNOWN_ASSET.because("there is no asset " + id));
    }

    public int scale(AssetId id) {
        return asset(id).goods().scale();
    }

    public Hold hold(HoldId id) {
        return proofOf(new RecordKey.OfHold(id))
                .record(Hold.class)
                .orElseThrow(() -> Reason.UNKNOWN_HOLD.because(
                        "there is no hold " + id + ": it was never placed, or ended long ago"));
    }

    @Override
    public Optional<Operation.PlaceHold> termsOf(HoldId hold) {
        return proofOf(new RecordKey.OfHold(hold)).record(Hold.class).map(Hold::terms);
    }

    @Override
    public Optional<Long> issuerOf(AssetId asset) {
        return proofOf(new RecordKey.OfAsset(asset)).record(Asset.class).map(Asset::issuer);
    }

    /** Returns the entry with that number, if it is this account's. */
    public Optional<EntryProof> entry(Account account, long sequence) {
        return sequence < 0
                ? Optional.empty()
                : entries.entry(account, sequence).filter(proof -> proof.entry().account() == account.number());
    }

    /** Returns the lowest number that this member may open above all its accounts. */
    public long nextAccount(int member) {
        return proofOf(new RecordKey.OfBook(member))
                .record(MemberBook.class)
                .orElse(MemberBook.empty(member))
                .nextAccount(epoch());
    }

    /**
     * Returns a number for an opening that will wait for its signers. Nothing on the ledger reserves a number, so it is drawn from the
     * member's next million, where neither another draft nor an opening meanwhile is likely to take it.
     */
    public long spareAccount(int member) {
        AccountNumbering numbering = epoch().numbering();
        long skipped = ThreadLocalRandom.current().nextLong(1, SPARE_NUMBERS) * numbering.stepOf(member);
        return numbering.nextAfter(member, nextAccount(member) + skipped - 1);
    }

    /** Makes an empty bundle that reads from this one, and so ends up with only the proofs that it was asked for. */
    ProofBundle extract() {
        var extract = new ProofBundle(genesis, known, ofProofs, this::proofOf, entries);
        extract.proofless = proofless;
        return extract;
    }

    /** Whether the record is proven to exist, with no further look-up. */
    boolean hasAtHand(RecordKey key) {
        RecordProof proof = records.get(key);
        return proof != null && proof.record().isPresent();
    }

    /** Makes a bundle that has this one's proofs, and the present's of whichever of these records it lacks. */
    ProofBundle with(List<RecordKey> keys, ProofBundle present) {
        List<RecordKey> lacking = keys.stream().filter(key -> !hasAtHand(key)).toList();
        present.fetch(lacking);
        var more =
                new ProofBundle(genesis, lacking.isEmpty() ? known : present.known, ofProofs, this::proofOf, entries);
        more.records.putAll(records);
        lacking.forEach(key -> more.records.put(key, present.proofOf(key)));
        return more;
    }

    /** Makes a bundle that reads from this one, but gives a proof of an ended epoch only if the present bears it out. */
    ProofBundle confirmedBy(ProofBundle present) {
        Predicate<RecordProof> hasEnded = proof -> proof.seal().epoch() < epoch().number();
        var confirmed = new ProofBundle(
                genesis,
                known,
                ofProofs,
                key -> {
                    RecordProof proof = proofOf(key);
                    if (hasEnded.test(proof)) {
                        proof.record().ifPresent(present::requireSameFixedFacts);
                    }
                    return proof;
                },
                entries);
        present.fetch(
                records.values().stream().filter(hasEnded).map(RecordProof::key).toList());
        confirmed.fetch(List.copyOf(records.keySet()));
        return confirmed;
    }

    private void requireSameFixedFacts(RegisterRecord claimed) {
        boolean same = switch (claimed) {
            case Account old ->
                proofOf(old.number())
                        .account()
                        .filter(now ->
                                now.member() == old.member() && now.asset().equals(old.asset()))
                        .isPresent();
            case Asset old ->
                proofOf(old.key())
                        .record(Asset.class)
                        .filter(now -> now.goods().equals(old.goods())
                                && now.issuer() == old.issuer()
                                && now.powers().equals(old.powers()))
                        .isPresent();
            // Only a hold can leave the register, so its absence shows no forgery, and has a reason of its own.
            case Hold old -> hold(old.id()).terms().equals(old.terms());
            default -> true;
        };
        if (!same) {
            throw Reason.BAD_DRAFT.because(
                    "the draft cannot be trusted: the ledger contradicts one of its proofs, which retired keys have signed");
        }
    }

    Collection<RecordProof> recordProofs() {
        if (!proofless.isEmpty()) {
            throw new IllegalStateException("this bundle has accounts without their proofs");
        }
        return Collections.unmodifiableCollection(records.values());
    }

    static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw Reason.UNANSWERED.because("no executor proved a fresh answer in time");
            }
            throw e;
        }
    }
}
