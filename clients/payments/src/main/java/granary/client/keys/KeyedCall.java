package granary.client.keys;

import granary.client.answer.Answer;
import granary.client.sign.ClaimSigner;
import granary.client.trade.TradeException;
import granary.protocol.batch.BatchBytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** One call of {@link PaymentKeys#use}. It makes attempts until each of its keys has a use, or its time is up. */
final class KeyedCall {
    /** How often a waiting call looks whether its claims have grown too old to run, as they do in a long halt. */
    private static final long REVIEW_MILLIS = 250;

    /** With fewer claims under each, the further signatures would cost more than the shorter paths save. */
    private static final int FEWEST_CLAIMS = 4;

    private static final int FEWEST_CLAIMS_FOR_A_DEVICE = 32;

    private final KeyLedger ledger;
    private final Claimant claimant;
    private final ClaimSigner claims;
    private final KeyLogFollower follower;
    private final List<PaymentKey> keys;
    private final Supplier<Duration> timeLeft;
    private final List<KeyAnswer> answers;
    private final Map<Integer, Answer> previous = new HashMap<>();
    private final Map<PaymentKey, Integer> indexes = new HashMap<>();
    private final Set<Integer> left = new HashSet<>();
    private boolean sentAny;

    /** The next attempt needs a view of this height, since it would otherwise only repeat the last. */
    private long neededHeight;

    private record Sent(int index, Transaction transaction, Claim claim, CompletableFuture<Answer> answer) {}

    KeyedCall(
            KeyLedger ledger,
            Claimant claimant,
            ClaimSigner claims,
            KeyLogFollower follower,
            List<PaymentKey> keys,
            Supplier<Duration> timeLeft) {
        this.ledger = ledger;
        this.claimant = claimant;
        this.claims = claims;
        this.follower = follower;
        this.keys = List.copyOf(keys);
        this.timeLeft = timeLeft;
        answers = new ArrayList<>(Collections.nCopies(keys.size(), new KeyAnswer.Unknown(Optional.empty())));
        for (PaymentKey key : keys) {
            if (indexes.put(key, indexes.size()) != null) {
                throw new IllegalArgumentException("a key is named twice");
            }
        }
    }

    List<KeyAnswer> run(Function<Attempt, List<Transaction>> sign) {
        try {
            while (!open().isEmpty()) {
                KeyView view = viewAt(neededHeight);
                lookUp(view);
                if (open().isEmpty() || (sentAny && !timeLeft.get().isPositive())) {
                    break;
                }
                if (!leavesTimeToRun(view)) {
                    // Storage is then probably away, so the caller is told what it would be after sending in vain.
                    if (follower.await(this::leavesTimeToRun, timeLeft).isEmpty()) {
                        break;
                    }
                    continue;
                }
                neededHeight = view.height() + 1;
                attempt(new Attempt(claimant, view, keys, open(), previous, timeLeft), sign);
            }
        } catch (TradeException e) {
            if (!sentAny || e.reason() != TradeException.Reason.UNANSWERED) {
                throw e;
            }
        }
        return List.copyOf(answers);
    }

    /** A claim runs only within an id window of its time, which is old after a start or an outage. */
    private boolean leavesTimeToRun(KeyView view) {
        return view.timeMillis() - view.sinceMillis()
                <= claimant.genesis().timing().idWindowMillis() / 2;
    }

    private void attempt(Attempt attempt, Function<Attempt, List<Transaction>> sign) {
        List<Transaction> signed;
        try {
            signed = sign.apply(attempt);
        } catch (RuntimeException mistake) {
            // What makes the request a mistake now, such as a new key on its account, may have come after it had paid.
            if (wasAnyUsedMeanwhile()) {
                return;
            }
            throw mistake;
        }
        // A rejection may rest on a balance that already counts payments which the attempt's view has as open.
        boolean rejects = signed.stream()
                .flatMap(each -> Note.in(each.body()).stream())
                .anyMatch(Note.Rejected.class::isInstance);
        if ((rejects || !attempt.left().isEmpty()) && wasAnyUsedMeanwhile()) {
            return;
        }
        left.addAll(attempt.left());
        if (signed.isEmpty() && open().stream().allMatch(attempt::defers)) {
            return;
        }
        List<Sent> sent = withClaimsSigned(attempt, signed);
        TimedSigning.requireTime(timeLeft);
        sentAny = true;
        for (Sent one : sent) {
            answers.set(one.index(), new KeyAnswer.Unknown(Optional.of(one.transaction())));
            ledger.submit(one.transaction(), timeLeft.get(), one.answer()::complete);
        }
        await(sent);
        sent.stream()
                .filter(one -> one.answer().isDone())
                .forEach(one -> learn(one, one.answer().join()));
    }

    /** Looks the open keys up at a height that is no lower than that of anything which the client has read. */
    private boolean wasAnyUsedMeanwhile() {
        long floor = ledger.floor();
        boolean used = lookUp(viewAt(floor));
        if (used) {
            neededHeight = floor;
        }
        return used;
    }

    private List<Sent> withClaimsSigned(Attempt attempt, List<Transaction> signed) {
        List<Integer> claimed = signed.stream()
                .map(transaction -> requireSound(transaction, attempt.view()))
                .toList();
        if (!claimed.stream()
                .sorted()
                .toList()
                .equals(open().stream().filter(index -> !attempt.defers(index)).toList())) {
            throw new IllegalArgumentException("an attempt needs one transaction for each open key");
        }
        List<Transaction> complete = TimedSigning.await(
                signed.size() == 1
                        ? claims.sign(signed.getFirst()).thenApply(List::of)
                        : TimedSigning.begin(() -> signClaims(signed)),
                timeLeft);
        return IntStream.range(0, signed.size())
                .mapToObj(place -> new Sent(
                        claimed.get(place),
                        complete.get(place),
                        Objects.requireNonNull(signed.get(place).body().claim()),
                        new CompletableFuture<>()))
                .toList();
    }

    /** Several claims share a signature as they are, so they wait for no other call's. Each goes under a tree whose path it has room for. */
    private List<Transaction> signClaims(List<Transaction> signed) {
        Signer memberKey = TimedSigning.within(claimant.memberKey(), timeLeft);
        Map<Integer, List<Integer>> placesByTree = IntStream.range(0, signed.size())
                .boxed()
                .collect(Collectors.groupingBy(place -> claimsPerSignature(signed.get(place))));
        var complete = new Transaction[signed.size()];
        placesByTree.forEach((claims, all) -> all.stream()
                .gather(Gatherers.windowFixed(claims))
                .forEach(places -> {
                    List<Hash> hashes = places.stream()
                            .map(place -> signed.get(place).key().bodyHash())
                            .toList();
                    Iterator<Authorisation> next = Authorisation.signClaims(claimant.genesis(), memberKey, hashes)
                            .iterator();
                    places.forEach(place -> complete[place] = signed.get(place).withClaimAuthorisation(next.next()));
                }));
        return List.of(complete);
    }

    /** Returns the largest tree whose path adds nothing to the transaction's weight, unless that takes too many signatures. */
    private int claimsPerSignature(Transaction transaction) {
        int fitting = Authorisation.bodiesWithPathsOf(BatchBytes.roomIn(transaction));
        int fewest = claimant.memberKey().mayStall() ? FEWEST_CLAIMS_FOR_A_DEVICE : FEWEST_CLAIMS;
        return fitting < fewest ? Authorisation.MAX_BODIES : fitting;
    }

    /**
     * Returns the index of the transaction's first key. The member's signature asserts that none of the keys was used
     * through the claim's time, so that is checked here, whatever the caller has done.
     */
    private int requireSound(Transaction transaction, KeyView view) {
        Claim claim = transaction.body().claim();
        if (claim == null
                || claim.member() != claimant.member()
                || claim.log() != claimant.log()
                || claim.sinceMillis() > view.sinceMillis()) {
            throw new IllegalArgumentException("a transaction lacks a claim of this attempt");
        }
        for (PaymentKey guard : claim.keys().subList(1, claim.keys().size())) {
            if (view.find(guard)
                    .filter(use -> use.timeMillis() <= claim.sinceMillis())
                    .isPresent()) {
                throw new IllegalArgumentException("a guard of a claim has been used");
            }
        }
        return indexes.getOrDefault(claim.keys().getFirst(), -1);
    }

    /** The client answers every submission by its deadline. A claim that has grown too old is not waited for. */
    private void await(List<Sent> sent) {
        long windowMillis = claimant.genesis().timing().idWindowMillis();
        for (Sent one : sent) {
            long deadMillis = one.claim().sinceMillis() + windowMillis;
            while (!one.answer().isDone()
                    && follower.latest()
                            .filter(view -> view.timeMillis() >= deadMillis)
                            .isEmpty()) {
                var _ = one.answer()
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, REVIEW_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        }
    }

    private void learn(Sent sent, Answer answer) {
        previous.put(sent.index(), answer);
        if (answer instanceof Answer.Invalid invalid) {
            throw new TradeException(
                    TradeException.Reason.MALFORMED, "the transaction can never run: " + invalid.fault());
        } else if (answer instanceof Answer.Saved saved && saved.outcome() == Outcome.NOT_CLAIMANT) {
            throw new TradeException(
                    TradeException.Reason.MISSING_SIGNER, "this is not the present key of member " + claimant.member());
        } else if (answer instanceof Answer.Saved saved) {
            if (saved.proof().isOwn() && saved.outcome() != Outcome.KEY_TAKEN) {
                var own = new KeyAnswer.Own(sent.transaction(), saved);
                answers.set(sent.index(), new KeyAnswer.Used(useBy(sent, saved.receipt()), Optional.of(own)));
            } else {
                neededHeight = Math.max(neededHeight, saved.height());
            }
        }
    }

    /** The receipt proves what the log will have, so the caller need not wait for the log. */
    private static KeyUse useBy(Sent sent, Receipt receipt) {
        Claim claim = sent.claim();
        return new KeyUse(
                receipt.outcome() == Outcome.SETTLED
                        ? claim.keys()
                        : claim.keys().subList(0, 1),
                claim.fingerprint(),
                claim.detail(),
                sent.transaction().body().isNote(),
                receipt.key(),
                receipt.outcome(),
                receipt.height(),
                receipt.position(),
                receipt.block().record().timeMillis());
    }

    /** Returns whether any open key turned out to be used. */
    private boolean lookUp(KeyView view) {
        List<Integer> open = open();
        for (int index : open) {
            view.find(keys.get(index)).ifPresent(use -> answers.set(index, new KeyAnswer.Used(use, Optional.empty())));
        }
        return open().size() < open.size();
    }

    private List<Integer> open() {
        return IntStream.range(0, keys.size())
                .filter(index -> answers.get(index) instanceof KeyAnswer.Unknown && !left.contains(index))
                .boxed()
                .toList();
    }

    private KeyView viewAt(long height) {
        return follower.await(view -> view.height() >= height, timeLeft).orElseThrow(follower::unanswered);
    }
}
