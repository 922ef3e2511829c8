package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.gateway.access.DailyLimits;
import granary.gateway.access.FairConcurrencyLimit;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.keys.KeyLogs;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Charge;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges tokens' daily limits for signatures on bodies that somebody else has written and will submit. Those cannot
 * carry the charges, so a note does, and the signature may leave only once the note has settled.
 *
 * <p>The note's guard is named after the token and the bodies. A guard is used only by a note that settles, so the same
 * signature is charged once at all gateways, and one that was refused can be asked for again. A payer's retry has another
 * body, and joins the {@link OpenCharge} of its earlier try. Each note is followed to its end, even if its request has
 * given up, and what is then proven never to settle is given back. That is remembered only in memory, so a crash leaves too
 * much counted, and never too little. This class is thread-safe.
 */
public final class SignatureCharges {
    private static final Logger LOG = LoggerFactory.getLogger(SignatureCharges.class);

    /** No day is longer, and a charge matters only during its day. */
    private static final Duration PATIENCE = Duration.ofHours(26);

    private static final Duration LONGEST_LOOK = Duration.ofSeconds(5);

    /** A draft's signature and a route's count different amounts of one body, so neither's guard may stand for the other's. */
    enum Kind {
        DRAFT("charge", 1024),
        ROUTE("route's charge", 8192);

        private final String guard;
        private final int mostWatched;

        Kind(String guard, int mostWatched) {
            this.guard = guard;
            this.mostWatched = mostWatched;
        }
    }

    record Item(GivenSignature signed, Map<AssetId, BigDecimal> moved) {}

    /** One amount of one item. */
    private record Part(OpenCharge.Name name, GivenSignature signed) {}

    private final PaymentKeys log;
    private final PaymentSecret secret;
    private final SignedOutcomes outcomes;
    private final Executor background;
    private final Map<OpenCharge.Name, OpenCharge> open = new ConcurrentHashMap<>();
    private final Map<Kind, FairConcurrencyLimit> watches = new EnumMap<>(Kind.class);

    /** The executor runs what outlasts a request, and interrupts it when the gateway closes. */
    public SignatureCharges(KeyLogs keys, GranaryClient client, OutcomeLookups lookups, Executor background) {
        log = keys.of(KeyLog.REQUESTS);
        secret = keys.secret();
        outcomes = new SignedOutcomes(client, lookups);
        this.background = background;
        Stream.of(Kind.values()).forEach(kind -> watches.put(kind, new FairConcurrencyLimit(kind.mostWatched)));
    }

    /** Throws unless the amounts have been charged, by this call or an earlier one. */
    void charge(ApiCall call, DailyLimits limits, Kind kind, List<Item> items) {
        if (limits.byAsset().isEmpty()
                || items.stream().allMatch(item -> item.moved().isEmpty())) {
            return;
        }
        PaymentKey guard = secret.key(
                kind.guard,
                out -> out.text(limits.sha256())
                        .each(items.stream()
                                .map(item -> item.signed().key())
                                .sorted(Comparator.comparing(TransactionKey::bodyHash))
                                .toList()));
        KeyView view = log.view(call::timeLeft);
        if (view.find(guard).isPresent()) {
            return;
        }
        long dayEndsMillis = limits.dayOf(view.timeMillis()).endsMillis();
        var parts = new ArrayList<Part>();
        items.forEach(item -> item.moved()
                .forEach((asset, amount) -> parts.add(new Part(
                        new OpenCharge.Name(limits.sha256(), item.signed().payment(), asset, amount, dayEndsMillis),
                        item.signed()))));
        var counted = new CompletableFuture<Boolean>();
        List<OpenCharge> fresh = withoutThoseCharged(parts, call).stream()
                .map(part -> new OpenCharge(part.name(), part.signed(), counted, view.timeMillis()))
                .toList();
        var noted = new CompletableFuture<KeyAnswer.Used>();
        var note = new ChargeNote(call.callerName(), limits, guard, fresh, PaymentKeys.within(call.timeLeft()));
        FairConcurrencyLimit places = Objects.requireNonNull(watches.get(kind));
        if (places.tryTake(note.caller())) {
            // A claim that is dated ahead would not be stopped by another try's use of its key.
            fresh.stream()
                    .filter(charge -> sinceOf(charge.tries().getFirst()) <= view.timeMillis())
                    .forEach(charge -> open.put(charge.name(), charge));
            background.execute(() -> {
                try {
                    follow(note, noted, counted);
                } finally {
                    counted.complete(false);
                    fresh.forEach(charge -> open.remove(charge.name(), charge));
                    places.giveBack(note.caller());
                }
            });
        } else {
            noted.complete(write(note, call::timeLeft));
        }
        requireSettled(await(noted, call), call);
    }

    /** @param wanted tells for how long the request still waits */
    private record ChargeNote(
            String caller, DailyLimits limits, PaymentKey guard, List<OpenCharge> charges, Supplier<Duration> wanted) {}

    /**
     * Joins each part that it can to the charge of an earlier try, and returns the others. Two bodies that claim one key
     * can both run only if one runs before the time that the other's claim states. A payer may state any, so the
     * route's own statement must show that no earlier try had run by then.
     */
    private List<Part> withoutThoseCharged(List<Part> parts, ApiCall call) {
        var earlier = new HashMap<Part, OpenCharge>();
        for (Part part : parts) {
            OpenCharge charge = open.get(part.name());
            if (charge != null && await(charge.counted(), call)) {
                earlier.put(part, charge);
            }
        }
        if (earlier.isEmpty()) {
            return parts;
        }
        call.holdWithBody(MemoryCosts.PROOF_BYTES * parts.size() + SignedOutcomes.STATEMENT_BYTES);
        long presentMillis = log.viewNow(call::timeLeft).timeMillis();
        long fromMillis = earlier.values().stream()
                .mapToLong(OpenCharge::sinceMillis)
                .min()
                .orElseThrow();
        long throughMillis = Math.min(
                presentMillis,
                earlier.keySet().stream()
                        .mapToLong(part -> sinceOf(part.signed()))
                        .max()
                        .orElseThrow());
        var settled = new HashMap<Long, Optional<Set<TransactionKey>>>();
        Function<Long, Optional<Set<TransactionKey>>> settledAt = out -> outcomes.settledAt(
                out,
                fromMillis,
                throughMillis,
                Collections.min(List.of(LONGEST_LOOK, call.timeLeft().dividedBy(2))));
        var others = new ArrayList<Part>();
        for (Part part : parts) {
            OpenCharge charge = earlier.get(part);
            boolean isCovered = charge != null
                    && (charge.has(part.signed())
                            || part.signed()
                                    .routed()
                                    .filter(routed -> routed.sinceMillis() <= presentMillis)
                                    .flatMap(routed -> settled.computeIfAbsent(routed.out(), settledAt))
                                    .filter(ran -> charge.tries().stream()
                                            .map(GivenSignature::key)
                                            .noneMatch(ran::contains))
                                    .isPresent())
                    && charge.join(part.signed());
            if (!isCovered) {
                others.add(part);
            }
        }
        return others;
    }

    private void follow(ChargeNote note, CompletableFuture<KeyAnswer.Used> noted, CompletableFuture<Boolean> counted) {
        Supplier<Duration> timeLeft = PaymentKeys.within(PATIENCE);
        try {
            KeyAnswer.Used used = write(note, timeLeft);
            counted.complete(used.use().keys().contains(note.guard()));
            noted.complete(used);
            if (counted.join()) {
                giveBackUnpaid(note, used.use(), timeLeft);
            }
        } catch (RuntimeException e) {
            if (!noted.completeExceptionally(e) && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Payments that never ran still count against a token's daily limit: {}", e.getMessage());
            }
        } catch (InterruptedException _) {
            // The gateway is closing.
        }
    }

    /** An attempt that is made after the request has ended charges nothing, and only rules out the earlier ones. */
    private KeyAnswer.Used write(ChargeNote note, Supplier<Duration> timeLeft) {
        PaymentKey thisTry = secret.key("try at a charge", UUID.randomUUID().toString());
        KeyAnswer answer = log.use(
                        List.of(thisTry),
                        timeLeft,
                        attempt -> signed(
                                attempt,
                                id -> attempt.view().find(note.guard()).isPresent()
                                                || !note.wanted().get().isPositive()
                                        ? attempt.claim(0, KeyedNote.NO_CONTENT)
                                        : attempt.claim(0, KeyedNote.NO_CONTENT, List.of(note.guard()), Bytes.EMPTY)
                                                .withCharges(note.limits().chargesFor(sumsOf(note.charges()), id))))
                .getFirst();
        if (answer instanceof KeyAnswer.Used used
                && (used.use().outcome() != Outcome.SETTLED
                        || used.use().keys().contains(note.guard())
                        || log.view(timeLeft).find(note.guard()).isPresent())) {
            return used;
        }
        throw uncounted();
    }

    private void requireSettled(KeyAnswer.Used note, ApiCall call) {
        if (note.use().outcome() != Outcome.SETTLED) {
            // A route's payer passes these words on to its own caller, who has neither this token nor this gateway.
            var refusal = new ProblemException(
                    ErrorCatalogue.refusal(note.use().outcome()),
                    "the ledger would not count this against the token's daily limit, so no signature is given");
            throw note.own()
                    .map(sent -> refusal.with(
                            "result",
                            OutcomeJson.withReceipt(
                                    call,
                                    sent.answer(),
                                    Optional.of(sent.transaction()),
                                    outcomes.client().epoch())))
                    .orElse(refusal);
        }
    }

    /** On a later day the note would take from what other payments have used. */
    private void giveBackUnpaid(ChargeNote note, KeyUse use, Supplier<Duration> timeLeft) throws InterruptedException {
        var unpaid = new ArrayList<OpenCharge>();
        var verdicts = new HashMap<TransactionKey, Boolean>();
        for (OpenCharge charge : note.charges()) {
            boolean never = true;
            for (int done = 0; never && !charge.closeAt(done); done++) {
                GivenSignature signed = charge.tries().get(done);
                if (!verdicts.containsKey(signed.key())) {
                    verdicts.put(signed.key(), outcomes.neverSettles(note.caller(), signed, timeLeft));
                }
                never = verdicts.getOrDefault(signed.key(), false);
            }
            charge.close();
            open.remove(charge.name(), charge);
            if (never) {
                unpaid.add(charge);
            }
        }
        if (unpaid.isEmpty()) {
            return;
        }
        long lastMillis = note.limits().dayOf(use.timeMillis()).endsMillis() - 1;
        var _ = log.use(List.of(secret.key("charge given back", note.guard())), timeLeft, attempt -> {
            Claim claim = attempt.claim(0, KeyedNote.NO_CONTENT);
            return signed(
                    attempt,
                    id -> attempt.hasLapsed(lastMillis)
                            ? claim
                            : attempt.notAfter(
                                    claim.withCharges(reversed(note.limits().chargesFor(sumsOf(unpaid), id))),
                                    lastMillis));
        });
    }

    private static <T> T await(CompletableFuture<T> ofNote, ApiCall call) {
        try {
            return ofNote.copy()
                    .orTimeout(call.timeLeft().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : uncounted();
        }
    }

    private static ProblemException uncounted() {
        return Problem.UNANSWERED.because("the ledger did not count this against the token's daily limit in time");
    }

    private static long sinceOf(GivenSignature signed) {
        return signed.routed().map(GivenSignature.Routed::sinceMillis).orElse(0L);
    }

    private static List<Charge> reversed(List<Charge> charges) {
        return charges.stream()
                .map(charge -> new Charge(charge.counter(), -charge.amount(), charge.limit(), charge.day()))
                .toList();
    }

    private static Map<AssetId, BigDecimal> sumsOf(List<OpenCharge> charges) {
        return charges.stream()
                .map(OpenCharge::name)
                .collect(Collectors.toMap(OpenCharge.Name::asset, OpenCharge.Name::amount, BigDecimal::add));
    }

    private List<Transaction> signed(Attempt attempt, Function<TransactionId, Claim> claim) {
        TransactionId id = attempt.newId();
        return attempt.signNotes(List.of(TransactionBody.note(log.claimant().genesis(), id, claim.apply(id))));
    }
}
