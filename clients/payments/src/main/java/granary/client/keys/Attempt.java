package granary.client.keys;

import granary.client.answer.Answer;
import granary.client.sign.SharedSigning;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One try at the keys of a call that are still unused. The caller of {@link PaymentKeys#use} makes a transaction for each
 * of {@link #open}, with a claim from here. Keys are named by their index in that call.
 */
public final class Attempt {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The system's generator takes a lock and a system call for each id. An id need only be unique. */
    private final RandomGenerator ids = new SplittableRandom(RANDOM.nextLong());

    private final Claimant claimant;
    private final KeyView view;
    private final List<PaymentKey> keys;
    private final List<Integer> open;
    private final Map<Integer, Answer> previous;
    private final Supplier<Duration> timeLeft;
    private final Set<Integer> left = ConcurrentHashMap.newKeySet();
    private final Set<Integer> deferred = ConcurrentHashMap.newKeySet();

    Attempt(
            Claimant claimant,
            KeyView view,
            List<PaymentKey> keys,
            List<Integer> open,
            Map<Integer, Answer> previous,
            Supplier<Duration> timeLeft) {
        this.timeLeft = timeLeft;
        this.claimant = claimant;
        this.view = view;
        this.keys = keys;
        this.open = List.copyOf(open);
        this.previous = Map.copyOf(previous);
    }

    /** Returns the indexes of the unused keys, in rising order. */
    public List<Integer> open() {
        return open;
    }

    /** Leaves an open key unused for the rest of this call, as for a payment that only another payer can sign. */
    public void leave(int index) {
        left.add(index);
    }

    /** Keeps an open key for this call's next attempt, which begins when this one's transactions have ended. */
    public void defer(int index) {
        deferred.add(index);
    }

    boolean defers(int index) {
        return deferred.contains(index);
    }

    Set<Integer> left() {
        return left;
    }

    /** Returns the view that dates the claims. Look guards up in this one, and in no other. */
    public KeyView view() {
        return view;
    }

    /** Returns how this call's last transaction for the key ended without using it, such as by expiring. */
    public Optional<Answer> previous(int index) {
        return Optional.ofNullable(previous.get(index));
    }

    /** Returns a new id. It is dated by the ledger, so the local clock does not matter. */
    public synchronized TransactionId newId() {
        return TransactionId.at(view.timeMillis(), ids);
    }

    public Claim claim(int index, Fingerprint fingerprint) {
        return claim(index, fingerprint, List.of(), Bytes.EMPTY);
    }

    /**
     * Returns a claim with guards, or with a detail for the log.
     *
     * @param guards further keys, which must be unused in {@link #view}. The transaction runs only if they still are, and
     *     uses them only if it settles
     */
    public Claim claim(int index, Fingerprint fingerprint, List<PaymentKey> guards, Bytes detail) {
        var all = new ArrayList<>(guards);
        all.addFirst(keys.get(index));
        return new Claim(
                claimant.member(),
                claimant.log(),
                claimant.memberKey().publicKey(),
                view.sinceMillis(),
                all,
                fingerprint,
                detail);
    }

    /** Whether nothing can run by that ledger time any more. The caller then writes {@link Note.Lapsed}. */
    public boolean hasLapsed(long notAfterMillis) {
        return view.timeMillis() >= notAfterMillis;
    }

    /** Returns a claim that cannot run after that ledger time, since it is too old by then. */
    public Claim notAfter(Claim claim, long notAfterMillis) {
        long sinceMillis = Math.min(
                claim.sinceMillis(),
                notAfterMillis - claimant.genesis().timing().idWindowMillis());
        return new Claim(
                claim.member(),
                claim.log(),
                claim.memberKey(),
                sinceMillis,
                claim.keys(),
                claim.fingerprint(),
                claim.detail(),
                claim.charges());
    }

    /** Returns the body of a note, for {@link #signNotes}. A note always settles, so it uses its guards. */
    public TransactionBody note(int index, Fingerprint fingerprint, List<PaymentKey> guards, Note note) {
        return TransactionBody.note(
                claimant.genesis(), newId(), claim(index, fingerprint, guards, Bytes.wrap(note.encode())));
    }

    public List<Transaction> signNotes(List<TransactionBody> notes) {
        return SharedSigning.signGroups(
                claimant.genesis(), notes, _ -> "", _ -> List.of(TimedSigning.within(claimant.memberKey(), timeLeft)));
    }
}
