package granary.testbed.trade;

import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * What issuers decide about the holders of their assets, often with an operation after it that the decision may stop.
 * The founding asset is left alone, since other loads pay in it.
 */
record IssuerDecisions(int members, Market market, TraderKeys keys, PlausibleOperations deals, RandomGenerator random) {
    List<Operation> draw() {
        Optional<Account> stopped = market.anyAccount(account -> isTraded(account) && isStopped(account));
        if (stopped.isPresent() && random.nextInt(3) == 0) {
            return lift(stopped.get());
        }
        Optional<Hold> hold = market.anyHold(active -> active.remaining() > 0).filter(_ -> random.nextInt(3) == 0);
        return hold.flatMap(active -> market.account(
                        random.nextBoolean()
                                ? active.terms().from()
                                : active.terms().to()))
                .filter(IssuerDecisions::isTraded)
                .map(party -> List.of(
                        decision(party),
                        new Operation.PostHold(hold.orElseThrow().id(), 1)))
                .or(() -> market.anyAccount(IssuerDecisions::isTraded).map(this::decideAndTry))
                .orElse(List.of());
    }

    private Operation any(AssetId asset, long account, int member) {
        boolean stops = random.nextInt(4) > 0;
        return switch (random.nextInt(6)) {
            case 0 -> new Operation.SetRestricted(asset, stops);
            case 1, 2 ->
                new Operation.SetMemberConsent(
                        asset, member, List.of(Consent.values()).get(random.nextInt(3)));
            case 3 -> new Operation.SetAccountConsent(asset, account, stops ? Consent.WITHDRAWN : Consent.GIVEN);
            default -> new Operation.SetIssuerFreeze(asset, account, stops);
        };
    }

    private Operation decision(Account holder) {
        boolean careless = random.nextInt(8) == 0;
        return careless
                ? any(
                        holder.asset(),
                        market.anyAccount(_ -> true).orElseThrow().number() + random.nextInt(2),
                        random.nextInt(members + 1))
                : any(holder.asset(), holder.number(), holder.member());
    }

    private List<Operation> decideAndTry(Account holder) {
        long other = market.anyAccount(
                        account -> account.asset().equals(holder.asset()) && account.number() != holder.number())
                .orElse(holder)
                .number();
        var steps = new ArrayList<>(List.of(decision(holder)));
        switch (random.nextInt(7)) {
            case 0, 1 -> steps.add(new Operation.Transfer(other, holder.number(), 1));
            case 2 -> steps.add(new Operation.Transfer(holder.number(), other, 1));
            case 3 -> steps.add(new Operation.Issue(holder.asset(), holder.number(), 1));
            case 4 -> steps.add(new Operation.Redeem(holder.asset(), holder.number(), 1));
            case 5 -> steps.add(new Operation.OpenAccount(deals.newNumber(), holder.asset(), keys.newKeyring()));
            default -> {}
        }
        return steps;
    }

    private List<Operation> lift(Account holder) {
        if (holder.issuerFlags().frozen()) {
            return List.of(new Operation.SetIssuerFreeze(holder.asset(), holder.number(), false));
        }
        return List.of(
                holder.issuerFlags().consentWithdrawn()
                        ? new Operation.SetAccountConsent(holder.asset(), holder.number(), Consent.GIVEN)
                        : new Operation.SetMemberConsent(holder.asset(), holder.member(), Consent.GIVEN));
    }

    private boolean isStopped(Account account) {
        return account.issuerFlags().frozen()
                || market.asset(account.asset())
                        .filter(asset -> !asset.consentsTo(account))
                        .isPresent();
    }

    private static boolean isTraded(Account account) {
        return !account.asset().equals(NetworkPlan.DEMO_ASSET.asset());
    }
}
