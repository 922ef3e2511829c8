package granary.testbed.trade;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The keys that traders hold, and which of them a list of operations calls for. */
public final class TraderKeys {
    private final Market market;
    private final RandomGenerator random;
    private final List<Signer> members;
    private final List<Signer> spares;
    private final Map<PublicKey, Signer> held = new HashMap<>();

    /**
     * @param spares at least three, from which new keyrings are drawn
     * @param founders the first keys of the founding accounts in the market
     */
    public TraderKeys(
            Market market, RandomGenerator random, List<Signer> members, List<Signer> spares, List<Signer> founders) {
        this.market = market;
        this.random = random;
        this.members = members;
        this.spares = spares;
        Stream.of(members, spares, founders)
                .flatMap(List::stream)
                .forEach(signer -> held.put(signer.publicKey(), signer));
    }

    Keyring newKeyring() {
        List<PublicKey> keys = some(spares, random.nextInt(1, 4)).stream()
                .map(Signer::publicKey)
                .toList();
        return new Keyring(random.nextInt(1, keys.size() + 1), keys);
    }

    /** The account keeps the key that it has first, so that whoever knows only that one can still use it. */
    Keyring withAnotherKey(Account account) {
        return new Keyring(
                1,
                Stream.of(
                                account.keys().keys().getFirst(),
                                some(spares, 1).getFirst().publicKey())
                        .distinct()
                        .toList());
    }

    Signer ofMember(int member) {
        return members.get(member % members.size());
    }

    List<Signer> ofAccount(long number) {
        return market.account(number).map(account -> of(account.keys())).orElse(List.of());
    }

    List<Signer> calledFor(List<Operation> operations) {
        return operations.stream()
                .flatMap(operation -> calledFor(operation).stream())
                .toList();
    }

    private List<Signer> calledFor(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> ofAccount(transfer.from());
            case Operation.DefineAsset define ->
                both(List.of(ofMember(define.asset().member())), ofAccount(define.issuer()));
            case Operation.Issue issue -> ofIssuer(issue.asset());
            case Operation.Redeem redeem -> both(ofIssuer(redeem.asset()), ofAccount(redeem.from()));
            case Operation.OpenAccount open ->
                both(both(ofManager(open.account()), of(open.keys())), perhapsConsent(open));
            case Operation.Return back -> ofAccount(back.from());
            case Operation.SetStatus set -> ofManager(set.account());
            case Operation.Rekey rekey -> both(ofAccount(rekey.account()), perhapsManager(rekey.account()));
            case Operation.PlaceHold terms -> both(ofAccount(terms.from()), perhapsManager(terms.from()));
            case Operation.PostHold post ->
                market.hold(post.hold())
                        .map(hold -> ofAccount(hold.terms().poster()))
                        .orElse(List.of());
            case Operation.ReleaseHold release ->
                market.hold(release.hold()).map(hold -> toRelease(hold.terms())).orElse(List.of());
            case Operation.Clear clear -> ofAccount(clear.house());
            case Operation.IssuerControl control -> ofIssuer(control.asset());
        };
    }

    private List<Signer> toRelease(Operation.PlaceHold terms) {
        return both(ofAccount(random.nextInt(4) > 0 ? terms.releaser() : terms.to()), perhapsManager(terms.from()));
    }

    private List<Signer> perhapsConsent(Operation.OpenAccount open) {
        boolean restricted = market.asset(open.asset())
                .filter(asset -> asset.consents().restricted())
                .isPresent();
        return restricted && random.nextBoolean() ? ofIssuer(open.asset()) : List.of();
    }

    private List<Signer> perhapsManager(long account) {
        return random.nextBoolean() ? ofManager(account) : List.of();
    }

    private List<Signer> ofIssuer(AssetId id) {
        return market.asset(id).map(asset -> ofAccount(asset.issuer())).orElse(List.of());
    }

    private List<Signer> ofManager(long account) {
        return List.of(ofMember(Math.floorMod(account, members.size())));
    }

    private List<Signer> of(Keyring ring) {
        return some(ring.keys(), ring.threshold()).stream()
                .map(key -> Objects.requireNonNull(held.get(key)))
                .toList();
    }

    private <T> List<T> some(List<T> all, int count) {
        var shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    private static List<Signer> both(List<Signer> first, List<Signer> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
