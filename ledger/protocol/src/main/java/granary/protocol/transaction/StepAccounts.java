package granary.protocol.transaction;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lists the accounts of an operation, in the order by which a refusal counts them. First come those that the operation
 * names, and then those that only the record of its hold or its asset names.
 */
public final class StepAccounts {
    /** Looks up what never changes in a record. Each answer is empty if there is no such record. */
    public interface Records {
        Optional<Operation.PlaceHold> termsOf(HoldId hold);

        Optional<Long> issuerOf(AssetId asset);
    }

    private StepAccounts() {}

    public static List<Long> all(Operation operation, Records records) {
        Stream<Long> onFile = switch (operation) {
            case Operation.PostHold post -> ofHold(post.hold(), records);
            case Operation.ReleaseHold release -> ofHold(release.hold(), records);
            case Operation.Issue issue -> records.issuerOf(issue.asset()).stream();
            case Operation.Redeem redeem -> records.issuerOf(redeem.asset()).stream();
            case Operation.IssuerControl control -> records.issuerOf(control.asset()).stream();
            default -> Stream.empty();
        };
        return Stream.concat(named(operation).stream(), onFile).toList();
    }

    public static List<Long> named(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> List.of(transfer.from(), transfer.to());
            case Operation.Return back -> List.of(back.from(), back.to());
            case Operation.DefineAsset define -> List.of(define.issuer());
            case Operation.Issue issue -> List.of(issue.to());
            case Operation.Redeem redeem -> List.of(redeem.from());
            case Operation.OpenAccount open -> List.of(open.account());
            case Operation.SetStatus set -> List.of(set.account());
            case Operation.Rekey rekey -> List.of(rekey.account());
            case Operation.PlaceHold terms -> List.of(terms.from(), terms.to(), terms.poster(), terms.releaser());
            case Operation.SetAccountConsent set -> List.of(set.account());
            case Operation.SetIssuerFreeze set -> List.of(set.account());
            case Operation.Clear clear ->
                Stream.concat(
                                Stream.of(clear.house()),
                                clear.positions().stream().map(NetPosition::account))
                        .toList();
            case Operation.PostHold _,
                    Operation.ReleaseHold _,
                    Operation.SetRestricted _,
                    Operation.SetMemberConsent _ -> List.of();
        };
    }

    /** Says in one word what each account that follows the {@link #named} ones is to the hold or the asset. */
    public static List<String> rolesOnFile(Operation operation) {
        return switch (operation) {
            case Operation.PostHold _, Operation.ReleaseHold _ -> List.of("payer", "payee", "poster", "releaser");
            case Operation.Issue _, Operation.Redeem _, Operation.IssuerControl _ -> List.of("issuer");
            default -> List.of();
        };
    }

    private static Stream<Long> ofHold(HoldId hold, Records records) {
        return records.termsOf(hold).stream().flatMap(terms -> named(terms).stream());
    }
}
