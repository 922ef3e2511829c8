package granary.localnet;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.OpeningAccounts.Opening;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.DefineAsset;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the fictitious members of a local network or a trial, and their opening accounts. */
public record DemoMembers(NetworkPlan plan, DemoKeys keys) {
    private static final int COOPERATIVES = 40;
    private static final int ACCOUNTS_PER_REPORT = 200_000;

    public List<Member> members() {
        return IntStream.range(0, NetworkPlan.MEMBERS)
                .mapToObj(member -> keys.member(member, nameOf(member)))
                .toList();
    }

    private static String nameOf(int member) {
        if (member < COOPERATIVES) {
            return "Cooperative " + (member + 1);
        }
        return member < NetworkPlan.MEMBERS - 1 ? "Bank " + (member - COOPERATIVES + 1) : "Exchange";
    }

    public SignedGenesis sign(Genesis genesis) {
        return SignedGenesis.byAll(
                genesis,
                IntStream.range(0, NetworkPlan.MEMBERS)
                        .mapToObj(keys::memberClient)
                        .toList());
    }

    public OpeningAccounts openingAccounts() {
        if (plan.opened()) {
            DefineAsset asset = plan.asset();
            Keyring issuer = Keyring.of(keys.account(asset.issuer()).publicKey());
            return OpeningAccounts.of(List.of(asset), Stream.of(new Opening(asset.issuer(), asset.asset(), issuer, 0)));
        }
        IntFunction<PublicKey> keyOf = accountKeys();
        Stream<Opening> accounts = IntStream.iterate(
                        0, from -> from < plan.accounts(), from -> from + ACCOUNTS_PER_REPORT)
                .mapToObj(from -> accountsFrom(from, keyOf))
                .flatMap(List::stream);
        return OpeningAccounts.of(List.of(NetworkPlan.DEMO_ASSET), accounts);
    }

    private List<Opening> accountsFrom(int from, IntFunction<PublicKey> keyOf) {
        if (plan.accounts() > ACCOUNTS_PER_REPORT) {
            System.err.printf("Opening %,d accounts: %d%%%n", plan.accounts(), 100L * from / plan.accounts());
        }
        return IntStream.range(from, Math.min(from + ACCOUNTS_PER_REPORT, plan.accounts()))
                .parallel()
                .mapToObj(account -> new Opening(
                        account,
                        NetworkPlan.DEMO_ASSET.asset(),
                        Keyring.of(keyOf.apply(account)),
                        plan.openingBalance()))
                .toList();
    }

    private IntFunction<PublicKey> accountKeys() {
        IntFunction<PublicKey> derived = account -> keys.account(account).publicKey();
        return switch (plan.signing()) {
            case EACH -> derived;
            case SHARED -> {
                List<PublicKey> ofMember = IntStream.range(0, NetworkPlan.MEMBERS)
                        .mapToObj(derived)
                        .toList();
                yield account -> ofMember.get(DemoKeys.memberOf(account));
            }
        };
    }
}
