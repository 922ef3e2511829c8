package granary.client.peer;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows that the client's epoch has not ended, or only just. A liar with retired executors' keys could otherwise answer a
 * client before the handover reaches it. Either of two things will do, and neither can be made with those keys:
 *
 * <ul>
 *   <li>a recent header that this epoch's orderers finalized. Seals of later epochs have one. In the first epoch the executors are
 *       asked for their last block;
 *   <li>n − f storage nodes that name this epoch. That serves a client whose clock is ahead, or whose ledger stands still.
 * </ul>
 */
public final class EpochCheck {
    /** Marks this check's requests for the last block. */
    public static final long NONCE = Long.MAX_VALUE;

    /** Asks only that the epoch was the present one of late. */
    public static final long ANY_TIME = Long.MIN_VALUE;

    /** For how long a header, or the word of the storage nodes, shows that the epoch goes on. It is renewed at half that age. */
    private static final long VALID_MILLIS = 30_000;

    /** The first wait before an executor is asked again whether the epoch goes on. It then backs off. */
    private static final long REPEAT_MILLIS = 500;

    private static final class Waiter {
        final long afterMillis;
        final Runnable action;

        Waiter(long afterMillis, Runnable action) {
            this.afterMillis = afterMillis;
            this.action = action;
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier checks;
    private final PeerHealth peerHealth;
    private final LedgerClock ledger;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** By executor, the requests that it has not answered. */
    private final long[] owed;

    private @Nullable Tip newestTip;
    private long wantedTipMillis = ANY_TIME;
    private long nextTipAskMillis = LedgerClock.NEVER;
    private long headerMillis;
    private long confirmedMillis = LedgerClock.NEVER;
    private long nextAskMillis = LedgerClock.NEVER;
    private long wantedAfterMillis = ANY_TIME;
    private long staleHeaderMillis = LedgerClock.NEVER;
    private long staleSinceMillis;
    private int tries;
    private boolean confirming;
    private boolean repeating;

    public EpochCheck(
            Verifier verifier, Host host, ResponseVerifier checks, PeerHealth peerHealth, LedgerClock ledger) {
        this.verifier = verifier;
        this.host = host;
        this.checks = checks;
        this.peerHealth = peerHealth;
        this.ledger = ledger;
        owed = new long[verifier.epoch().execution().size()];
        headerMillis = verifier.epoch().start().timeMillis();
    }

    /** A call has been made. If its answer will bring no header, one is fetched meanwhile, so that the answer need not wait. */
    public void prepare() {
        if (isYoungerThan(VALID_MILLIS / 2)) {
            return;
        }
        if (verifier.epoch().number() == Epoch.FIRST_EPOCH) {
            askExecutors();
        }
        long nowMillis = host.clock().steadyMillis();
        if (staleHeaderMillis != newestHeaderMillis()) {
            staleHeaderMillis = newestHeaderMillis();
            staleSinceMillis = nowMillis;
        } else if (nowMillis - staleSinceMillis >= REPEAT_MILLIS) {
            // No newer header has come, so the holders are asked too, before an answer has to wait a round trip for
            // them.
            askHolders();
        }
    }

    /** Whether the epoch was the present one of late, and lasted beyond that ledger time. */
    public boolean shows(long afterMillis) {
        return (afterMillis == ANY_TIME || newestHeaderMillis() > afterMillis) && isYoungerThan(VALID_MILLIS);
    }

    /** Runs the action once the check {@linkplain #shows shows} that, and returns a way to stop waiting. */
    public Runnable await(long afterMillis, Runnable action) {
        var waiter = new Waiter(afterMillis, action);
        if (waiters.isEmpty()) {
            tries = 0;
            wantedAfterMillis = ANY_TIME;
        }
        waiters.add(waiter);
        wantedAfterMillis = Math.max(wantedAfterMillis, afterMillis);
        keepAsking();
        askHolders();
        return () -> waiters.remove(waiter);
    }

    /** Returns a verified final header of that time or later. If none is at hand, the executors are asked for the next call. */
    public Optional<Tip> tipSince(long millis) {
        if (newestTip != null && newestTip.header().timeMillis() >= millis) {
            return Optional.of(newestTip);
        }
        wantedTipMillis = Math.max(wantedTipMillis, millis);
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis >= nextTipAskMillis) {
            nextTipAskMillis = nowMillis + REPEAT_MILLIS;
            verifier.epoch().execution().nodes().forEach(this::ask);
        }
        return Optional.empty();
    }

    /** A new client makes its first calls before its links are up. */
    public void connected(NodeId executor) {
        if (!waiters.isEmpty() || (nextAskMillis != LedgerClock.NEVER && !isYoungerThan(VALID_MILLIS / 2))) {
            ask(executor);
        }
    }

    public void reply(NodeId executor, Tip tip) {
        if (owed[executor.index()] == 0) {
            host.network().unwanted(executor);
            return;
        }
        owed[executor.index()]--;
        BlockHeader header = tip.header();
        VoteCertificate finalization = tip.finalization();
        if (finalization == null || header.epoch() != verifier.epoch().number()) {
            return;
        }
        checks.run(
                executor,
                DecodedSize.of(finalization),
                () -> isNews(header) || tipMillis() < Math.min(wantedTipMillis, header.timeMillis()),
                () -> verifier.ordering().finalized(header, finalization),
                verdict -> {
                    if (verdict instanceof Rejected<BlockHeader>(Fault fault)) {
                        peerHealth.ban(executor, fault);
                    } else {
                        // The stand-in of a recovery proves nothing to a caller that lacks the handover.
                        if (header.timeMillis() > tipMillis()
                                && finalization.voters().count() > 0) {
                            newestTip = tip;
                        }
                        headerMillis = Math.max(headerMillis, header.timeMillis());
                        releaseShown();
                    }
                });
    }

    private boolean isNews(BlockHeader header) {
        long knownMillis = newestHeaderMillis();
        return header.timeMillis() > knownMillis
                && (knownMillis <= wantedAfterMillis || !isYoungerThan(VALID_MILLIS / 2));
    }

    private long tipMillis() {
        return newestTip == null ? ANY_TIME : newestTip.header().timeMillis();
    }

    private long newestHeaderMillis() {
        return verifier.epoch().number() == Epoch.FIRST_EPOCH
                ? headerMillis
                : Math.max(headerMillis, ledger.sealedMillis());
    }

    private boolean isYoungerThan(long ageMillis) {
        return newestHeaderMillis() >= host.clock().wallMillis() - ageMillis
                || confirmedMillis >= host.clock().steadyMillis() - ageMillis;
    }

    private void keepAsking() {
        if (!repeating && !waiters.isEmpty()) {
            repeating = true;
            askExecutors();
            host.clock().after(REPEAT_MILLIS, () -> {
                repeating = false;
                releaseShown();
                keepAsking();
            });
        }
    }

    private void askExecutors() {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis >= nextAskMillis) {
            nextAskMillis = nowMillis + Backoff.millisAfter(REPEAT_MILLIS, tries++);
            verifier.epoch().execution().nodes().forEach(this::ask);
        }
    }

    private void ask(NodeId executor) {
        if (host.network().isConnected(executor)) {
            owed[executor.index()]++;
            host.network().send(executor, new TipRequest(NONCE));
        }
    }

    /** The holders speak after they are asked, so the epoch outlasted every answer that was waiting by then. */
    private void askHolders() {
        if (confirming) {
            return;
        }
        confirming = true;
        long askedMillis = host.clock().steadyMillis();
        List<Waiter> covered = List.copyOf(waiters);
        host.membership().confirmEpoch(() -> {
            confirming = false;
            confirmedMillis = askedMillis;
            covered.forEach(this::release);
            releaseShown();
            if (!waiters.isEmpty()) {
                askHolders();
            }
        });
    }

    private void releaseShown() {
        waiters.stream().filter(waiter -> shows(waiter.afterMillis)).toList().forEach(this::release);
    }

    private void release(Waiter waiter) {
        if (waiters.remove(waiter)) {
            waiter.action.run();
        }
    }
}
