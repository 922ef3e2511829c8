package granary.gateway.access;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.StepAccounts;
import granary.protocol.transaction.TransactionBody;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those for whom a transaction is signed, and the rights that its operations need. A token must cover them all to have it
 * signed, to see it or to cancel it. They follow from what never changes, so they are the same whenever they are worked out.
 *
 * @param origins accounts, and members by the numbers that they have as origins
 */
public record Signatories(Set<Long> origins, Set<Permission> rights) {
    /** Stands for whichever member signs, since no token for certain accounts covers any. */
    private static final long A_MEMBER = Origins.ofMember(0);

    /** Begins a claim's detail that lists the signers of holds. A detail of {@code KeyChain} begins with 1. */
    private static final int LISTS_SIGNERS = 2;

    private static final int MAX_LISTED = 11;

    public static Signatories ofTransfersFrom(Set<Long> payers) {
        return new Signatories(payers, Set.of(Permission.PAY));
    }

    /** A hold leaves the register some time after it has ended. Its signer is then the origin, or is {@linkplain #notedIn noted}. */
    public static Signatories of(TransactionBody body, StepAccounts.Records records) {
        var origins = new HashSet<>(listedIn(body.claim()));
        origins.add(body.origin());
        var rights = EnumSet.noneOf(Permission.class);
        for (Operation operation : body.operations()) {
            signing(operation, hold -> placedBy(body, hold).or(() -> records.termsOf(hold)), records)
                    .forEach(origins::add);
            rights.add(OperationRights.neededFor(operation));
        }
        return new Signatories(origins, rights);
    }

    /** Returns the terms of a hold that the body itself places. */
    public static Optional<Operation.PlaceHold> placedBy(TransactionBody body, HoldId hold) {
        return hold.origin() == body.origin()
                        && hold.id().equals(body.id())
                        && hold.step() < body.operations().size()
                        && body.operations().get(hold.step()) instanceof Operation.PlaceHold terms
                ? Optional.of(terms)
                : Optional.empty();
    }

    public static Signatories ofAll(Collection<Signatories> each) {
        return new Signatories(
                each.stream().flatMap(one -> one.origins.stream()).collect(Collectors.toSet()),
                each.stream().flatMap(one -> one.rights.stream()).collect(Collectors.toSet()));
    }

    /** Returns the claim with a list of these signers, if the body would no longer tell them once its holds have gone. */
    public Claim notedIn(Claim claim, TransactionBody body) {
        if (origins.size() == 1
                || body.operations().stream()
                        .noneMatch(
                                each -> each instanceof Operation.PostHold || each instanceof Operation.ReleaseHold)) {
            return claim;
        }
        LayoutWriter detail = new LayoutWriter().u8(LISTS_SIGNERS);
        List<Long> listed = origins.size() > MAX_LISTED
                ? List.of(A_MEMBER)
                : origins.stream().sorted().toList();
        detail.u8(listed.size());
        listed.forEach(detail::i64);
        return new Claim(
                claim.member(),
                claim.log(),
                claim.memberKey(),
                claim.sinceMillis(),
                claim.keys(),
                claim.fingerprint(),
                Bytes.wrap(detail.toArray()),
                claim.charges());
    }

    public void requireCoveredBy(TokenGrant grant) {
        if (!areAccounts()) {
            grant.requireEveryAccount();
        }
        origins.forEach(grant::requireAccount);
    }

    public boolean areAccounts() {
        return origins.stream().allMatch(origin -> origin >= 0 && origin < Origins.ACCOUNT_LIMIT);
    }

    private static List<Long> listedIn(@Nullable Claim claim) {
        if (claim == null || claim.log() != KeyLog.REQUESTS || claim.detail().length() == 0) {
            return List.of();
        }
        var in = new LayoutReader(claim.detail().array());
        return in.u8() == LISTS_SIGNERS ? in.each(in.u8(), LayoutReader::i64) : List.of();
    }

    private static Stream<Long> signing(
            Operation operation,
            Function<HoldId, Optional<Operation.PlaceHold>> termsOf,
            StepAccounts.Records records) {
        return switch (operation) {
            case Operation.Transfer transfer -> Stream.of(transfer.from());
            case Operation.Return back -> Stream.of(back.from());
            case Operation.PlaceHold terms -> Stream.of(terms.from());
            case Operation.PostHold post -> termsOf.apply(post.hold()).map(Operation.PlaceHold::poster).stream();
            case Operation.ReleaseHold release ->
                termsOf.apply(release.hold()).map(Operation.PlaceHold::releaser).stream();
            case Operation.Clear clear -> Stream.of(clear.house());
            case Operation.Rekey rekey -> Stream.of(rekey.account());
            case Operation.Issue issue -> issuerOf(issue.asset(), records);
            case Operation.Redeem redeem -> Stream.concat(Stream.of(redeem.from()), issuerOf(redeem.asset(), records));
            case Operation.IssuerControl control -> issuerOf(control.asset(), records);
            case Operation.DefineAsset _, Operation.OpenAccount _, Operation.SetStatus _ -> Stream.of(A_MEMBER);
        };
    }

    private static Stream<Long> issuerOf(AssetId asset, StepAccounts.Records records) {
        return records.issuerOf(asset).stream();
    }
}
