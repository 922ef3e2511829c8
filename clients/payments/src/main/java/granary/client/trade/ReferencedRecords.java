package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionBody;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Resolves the accounts, assets and holds that some operations name, from a proof bundle or from the operations that
 * create them. The created ones need no proof, because the ledger refuses a transaction that creates what exists.
 */
public final class ReferencedRecords {
    private final ProofBundle proofBundle;
    private final Map<Long, Account> opened = new HashMap<>();
    private final Map<AssetId, Asset> defined = new HashMap<>();

    /** The assets whose consents the operations so far have changed. */
    private final Map<AssetId, Asset> changed = new HashMap<>();

    private final Set<Long> needingConsent = new LinkedHashSet<>();
    private final Map<HoldId, Operation.PlaceHold> placed = new HashMap<>();

    private boolean hasReturn;
    private int positions;

    ReferencedRecords(ProofBundle proofBundle) {
        this.proofBundle = proofBundle;
    }

    static ReferencedRecords of(List<Operation> operations, ProofBundle proofBundle) {
        var referenced = new ReferencedRecords(proofBundle);
        operations.forEach(referenced::admit);
        return referenced;
    }

    static ReferencedRecords of(TransactionBody body, ProofBundle proofBundle) {
        var referenced = new ReferencedRecords(proofBundle);
        for (int step = 0; step < body.operations().size(); step++) {
            referenced.admit(body.operations().get(step));
            if (body.operations().get(step) instanceof Operation.PlaceHold terms) {
                referenced.placed.put(new HoldId(body.origin(), body.id(), step), terms);
            }
        }
        return referenced;
    }

    /** Looks up all that the next operation names, and refuses one that could not settle whatever the balances. */
    void admit(Operation operation) {
        switch (operation) {
            case Operation.Transfer(long from, long to, long amount) -> requirePayment(from, to, amount);
            case Operation.Issue(AssetId id, long to, long amount) -> requireIssued(id, to, amount);
            case Operation.Redeem(AssetId id, long from, long amount) -> requireIssued(id, from, amount);
            case Operation.DefineAsset definition -> define(definition);
            case Operation.OpenAccount opening -> open(opening);
            case Operation.SetStatus(long number, var _) ->
                scale(account(number).asset());
            case Operation.Rekey(long number, var _) -> scale(account(number).asset());
            case Operation.Return back -> {
                requirePayment(back.from(), back.to(), back.amount());
                hasReturn = true;
            }
            case Operation.PlaceHold terms -> requireTerms(terms);
            case Operation.ReleaseHold(HoldId id) -> requireTerms(terms(id));
            case Operation.PostHold(HoldId id, long amount) -> {
                requirePositive(amount);
                requireTerms(terms(id));
            }
            case Operation.Clear clear -> requireBalanced(clear);
            case Operation.IssuerControl control -> control(control);
        }
        if (hasReturn && positions > 0) {
            throw Reason.TOO_LARGE.because("a transaction has clearings or returns, not both");
        }
    }

    Epoch epoch() {
        return proofBundle.epochOfProofs();
    }

    public Account account(long number) {
        Account account = opened.get(number);
        return account != null ? account : proofBundle.account(number);
    }

    boolean isOpenedHere(long account) {
        return opened.containsKey(account);
    }

    /** Whether the issuer must sign this opening, at its place among the operations, if the asset is still as its proof shows. */
    boolean needsConsent(Operation.OpenAccount opening) {
        return needingConsent.contains(opening.account());
    }

    /** Whether the issuer could ever have to sign this opening, which no later change to the asset alters. */
    boolean mayNeedConsent(Operation.OpenAccount opening) {
        return asset(opening.asset()).powers().consent()
                && (account(opening.account()).member() != opening.asset().member() || mayChangeMember(opening));
    }

    /** Whether a charter can give this number to a new member before the opening runs. */
    boolean mayChangeMember(Operation.OpenAccount opening) {
        return epoch().numbering().isKeptForLaterMember(opening.account());
    }

    /** Returns a sentence to append to an error if these keys lack an issuer's consent to an opening, and otherwise nothing. */
    String consentAdvice(List<PublicKey> signing) {
        for (long number : needingConsent) {
            Account opening = account(number);
            long issuer = asset(opening.asset()).issuer();
            if (!account(issuer).keys().isSatisfiedBy(signing)) {
                return ". %s is restricted: its issuer, account %d, must sign a draft of this opening, or consent to member %d as a whole"
                        .formatted(opening.asset(), issuer, opening.member());
            }
        }
        return "";
    }

    Asset asset(AssetId id) {
        Asset asset = changed.getOrDefault(id, defined.get(id));
        return asset != null ? asset : proofBundle.asset(id);
    }

    public int scale(AssetId id) {
        return asset(id).goods().scale();
    }

    public Operation.PlaceHold terms(HoldId id) {
        Operation.PlaceHold terms = placed.get(id);
        return terms != null ? terms : proofBundle.hold(id).terms();
    }

    /** Returns a hold's terms if they are known without a look-up. */
    Optional<Operation.PlaceHold> termsAtHand(HoldId id) {
        return placed.containsKey(id) || proofBundle.hasAtHand(new RecordKey.OfHold(id))
                ? Optional.of(terms(id))
                : Optional.empty();
    }

    /** Returns an account if it is known without a look-up. */
    Optional<Account> accountAtHand(long number) {
        return opened.containsKey(number) || proofBundle.hasAtHand(new RecordKey.OfAccount(number))
                ? Optional.of(account(number))
                : Optional.empty();
    }

    EntryProof payment(long account, long sequence) {
        return Returns.payment(proofBundle, account, sequence);
    }

    long nextAccount(int member, boolean waits) {
        long next = waits
                ? proofBundle.spareAccount(requireMember(member))
                : proofBundle.nextAccount(requireMember(member));
        while (opened.containsKey(next)) {
            next = epoch().numbering().nextAfter(member, next);
        }
        return next;
    }

    void requireHolds(long number, AssetId asset) {
        AssetId held = account(number).asset();
        if (!held.equals(asset)) {
            throw Reason.WRONG_ASSET.because("account %d holds %s, not %s".formatted(number, held, asset));
        }
    }

    private void requirePayment(long from, long to, long amount) {
        requirePositive(amount);
        if (from == to) {
            throw Reason.MALFORMED.because("account " + from + " cannot pay itself");
        }
        AssetId asset = account(from).asset();
        scale(asset);
        requireHolds(to, asset);
    }

    private void requireIssued(AssetId id, long holder, long amount) {
        requirePositive(amount);
        account(asset(id).issuer());
        requireHolds(holder, id);
    }

    private void requireTerms(Operation.PlaceHold terms) {
        requirePayment(terms.from(), terms.to(), terms.amount());
        account(terms.poster());
        account(terms.releaser());
    }

    /** The positions' accounts need no proof, since none of them signs, and the ledger refuses any of another asset. */
    private void requireBalanced(Operation.Clear clear) {
        AssetId asset = account(clear.house()).asset();
        int scale = scale(asset);
        if (clear.imbalance().signum() != 0) {
            throw Reason.BAD_AMOUNT.because("the positions at house %d add up to %s %s, and must add up to zero"
                    .formatted(clear.house(), Amounts.format(clear.imbalance(), scale), asset));
        }
        positions += clear.positions().size();
        if (positions > NetPosition.MAX_IN_TRANSACTION) {
            throw Reason.TOO_LARGE.because("a transaction has at most 1,000 positions");
        }
        for (NetPosition position : clear.positions()) {
            if (position.amount() <= 0 && position.hold().isEmpty()) {
                throw Reason.BAD_AMOUNT.because(
                        "account %d is not paid, so its position needs a hold".formatted(position.account()));
            }
        }
    }

    private void define(Operation.DefineAsset definition) {
        AssetId id = definition.asset();
        int manager = account(definition.issuer()).member();
        if (manager != requireMember(id.member())) {
            throw Reason.MALFORMED.because("the issuer of %s must be an account of member %d, but %d is of member %d"
                    .formatted(id, id.member(), definition.issuer(), manager));
        }
        if (defined.put(id, Asset.definedBy(definition)) != null) {
            throw Reason.MALFORMED.because(id + " is defined twice");
        }
    }

    private void open(Operation.OpenAccount opening) {
        long number = opening.account();
        if (number < 0 || number >= Origins.ACCOUNT_LIMIT) {
            throw Reason.MALFORMED.because("a new account's number is at least 0, and below 2^53");
        }
        scale(opening.asset());
        int member = epoch().memberOf(number);
        var account = new Account(
                number, member, opening.asset(), AccountStatus.OPEN, false, opening.keys(), 0, 0, Hash.ZERO);
        if (opened.put(number, account) != null) {
            throw Reason.MALFORMED.because("account " + number + " is opened twice");
        }
        Asset asset = asset(opening.asset());
        if (asset.needsIssuerToOpen(member)) {
            account(asset.issuer());
            needingConsent.add(number);
        }
    }

    private void control(Operation.IssuerControl control) {
        Asset asset = asset(control.asset());
        account(asset.issuer());
        if (!asset.powers().permit(control)) {
            throw Reason.MALFORMED.because(
                    "the issuer of %s lacks the power %s. An asset's powers are declared when it is defined, and none can be added"
                            .formatted(
                                    asset.id(),
                                    control instanceof Operation.SetIssuerFreeze ? "to freeze" : "of consent"));
        }
        switch (control) {
            case Operation.SetRestricted(AssetId id, boolean restricted) ->
                changed.put(id, asset.withConsents(asset.consents().withRestricted(restricted)));
            case Operation.SetMemberConsent(AssetId id, int member, Consent consent) -> {
                if (requireMember(member) == id.member()) {
                    throw Reason.MALFORMED.because(
                            "member %d needs no consent to hold its own asset".formatted(member));
                }
                changed.put(id, asset.withConsents(asset.consents().with(member, consent)));
            }
            case Operation.SetAccountConsent(AssetId id, long number, var _) -> requireHolds(number, id);
            case Operation.SetIssuerFreeze(AssetId id, long number, var _) -> requireHolds(number, id);
        }
    }

    private int requireMember(int member) {
        int members = epoch().members().size();
        if (member < 0 || member >= members) {
            throw Reason.MALFORMED.because("there is no member %d: they are 0 to %d".formatted(member, members - 1));
        }
        return member;
    }

    private static void requirePositive(long amount) {
        if (amount <= 0) {
            throw Reason.BAD_AMOUNT.because("an amount must be above 0");
        }
    }
}
