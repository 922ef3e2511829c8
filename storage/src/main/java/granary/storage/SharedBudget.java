package granary.storage;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * One rate that all dispersers share.
 *
 * <p>Each preferred disperser, and each stand-in that is named, has a claim on one share, and one more share is for the rest. Shares
 * shrink only when more than the preferred number of claims are in use. Claims that are not being
 * used are split evenly among the other dispersers in use, and what nobody is using is split among those who want more. All of that is
 * worked out from the last second's batches, which every holder sees alike. A pool for whoever came first would admit
 * different batches at different holders, and certify none.
 */
final class SharedBudget {
    private static final long WINDOW_MILLIS = 1000;

    private final Clock clock;
    private final int leastClaims;
    private final long floorPerSecond;
    private final long ceilingPerSecond;
    private final List<Account> accounts = new ArrayList<>();

    SharedBudget(Genesis genesis, Clock clock, long floorPerSecond, long ceilingPerSecond) {
        this(genesis, List.of(), clock, floorPerSecond, ceilingPerSecond);
    }

    SharedBudget(Genesis genesis, List<NodeId> standIns, Clock clock, long floorPerSecond, long ceilingPerSecond) {
        this.clock = clock;
        this.floorPerSecond = floorPerSecond;
        this.ceilingPerSecond = ceilingPerSecond;
        List<NodeId> preferred = genesis.disperserRanking().subList(0, genesis.preferredDispersers());
        for (NodeId node : genesis.storage().nodes()) {
            accounts.add(new Account(preferred.contains(node), standIns.contains(node)));
        }
        leastClaims = preferred.size();
    }

    /** Zero if the disperser may spend now. With a total of zero it still has the floor. */
    long waitMillis(int disperser, long totalPerSecond) {
        long nowMillis = clock.steadyMillis();
        Account account = accounts.get(disperser);
        long waitMillis = account.allowance.waitMillis(rateOf(account, totalPerSecond, nowMillis), nowMillis);
        // One that is held to the floor could not use a share, so none is set aside for it.
        if (waitMillis > 0 && totalPerSecond > 0) {
            account.hungryUntilMillis = nowMillis + 2 * WINDOW_MILLIS;
        }
        return waitMillis;
    }

    void spend(int disperser, long amount) {
        accounts.get(disperser).spend(amount, clock.steadyMillis());
    }

    private long rateOf(Account account, long totalPerSecond, long nowMillis) {
        long claim = totalPerSecond / (1 + claimsInUse(account, nowMillis));
        long ownClaim = account.hasClaim() ? claim : 0;
        long unclaimed = totalPerSecond;
        long spare = totalPerSecond - ownClaim;
        int sharingUnclaimed = 1;
        int sharingSpare = 1;
        for (Account other : accounts) {
            boolean hungry = other.hungryUntilMillis > nowMillis;
            long used = other.usedPerSecond(nowMillis);
            if (!other.equals(account) && (hungry || used > 0)) {
                long claimed = other.hasClaim() ? (hungry ? claim : Math.min(used, claim)) : 0;
                unclaimed -= claimed;
                spare -= hungry ? claimed : used;
                sharingUnclaimed += other.preferred || (other.standIn && !hungry) ? 0 : 1;
                sharingSpare += hungry ? 1 : 0;
            }
        }
        long assured = account.hasClaim() ? claim : unclaimed / sharingUnclaimed;
        return Math.clamp(Math.max(assured, ownClaim + spare / sharingSpare), floorPerSecond, ceilingPerSecond);
    }

    private int claimsInUse(Account asking, long nowMillis) {
        int claims = 0;
        for (Account account : accounts) {
            boolean inUse = account.equals(asking)
                    || account.hungryUntilMillis > nowMillis
                    || account.usedPerSecond(nowMillis) > 0;
            claims += account.hasClaim() && inUse ? 1 : 0;
        }
        return Math.max(leastClaims, claims);
    }

    private final class Account {
        private final boolean preferred;
        private final boolean standIn;
        private final Allowance allowance = new Allowance(WINDOW_MILLIS, clock.steadyMillis());
        /** It has lately been made to wait, so it would use more than it does. */
        private long hungryUntilMillis = Long.MIN_VALUE;

        private long window;
        private long usedInWindow;
        private long usedInWindowBefore;

        Account(boolean preferred, boolean standIn) {
            this.preferred = preferred;
            this.standIn = standIn;
        }

        boolean hasClaim() {
            return preferred || standIn;
        }

        void spend(long amount, long nowMillis) {
            advance(nowMillis);
            usedInWindow += amount;
            allowance.spend(amount);
        }

        long usedPerSecond(long nowMillis) {
            advance(nowMillis);
            return Math.max(usedInWindow, usedInWindowBefore);
        }

        private void advance(long nowMillis) {
            long now = Math.floorDiv(nowMillis, WINDOW_MILLIS);
            if (now != window) {
                usedInWindowBefore = now == window + 1 ? usedInWindow : 0;
                usedInWindow = 0;
                window = now;
            }
        }
    }
}
