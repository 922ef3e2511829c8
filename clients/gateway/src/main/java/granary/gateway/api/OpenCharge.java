package granary.gateway.api;

import granary.protocol.transaction.AssetId;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One amount that a note has charged, or is charging, for a payment that somebody else will send. It stays open until one
 * of the payment's tries has settled, or all are proven never to. Until then a further try may join it. This class is thread-safe.
 */
final class OpenCharge {
    /** What a charge is for. The day is part of it, so that retries cannot carry a charge into the next. */
    record Name(String token, Object payment, AssetId asset, BigDecimal amount, long dayEndsMillis) {}

    private final Name name;
    private final CompletableFuture<Boolean> counted;
    private final long sinceMillis;
    private final List<GivenSignature> tries = new ArrayList<>();
    private boolean closed;

    /**
     * @param counted tells in the end whether the note has settled
     * @param sinceMillis a ledger time that had passed before any signature for the payment left
     */
    OpenCharge(Name name, GivenSignature first, CompletableFuture<Boolean> counted, long sinceMillis) {
        this.name = name;
        this.counted = counted;
        this.sinceMillis = sinceMillis;
        tries.add(first);
    }

    Name name() {
        return name;
    }

    CompletableFuture<Boolean> counted() {
        return counted;
    }

    long sinceMillis() {
        return sinceMillis;
    }

    synchronized List<GivenSignature> tries() {
        return List.copyOf(tries);
    }

    synchronized boolean has(GivenSignature signed) {
        return tries.stream().anyMatch(each -> each.key().equals(signed.key()));
    }

    /** Returns whether the charge now covers that try. The caller has shown that at most one of them can settle. */
    synchronized boolean join(GivenSignature further) {
        if (!closed && !has(further)) {
            tries.add(further);
        }
        return !closed;
    }

    /** Closes the charge, unless more tries than these have joined it. */
    synchronized boolean closeAt(int count) {
        closed |= tries.size() == count;
        return closed;
    }

    synchronized void close() {
        closed = true;
    }
}
