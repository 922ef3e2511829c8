package granary.protocol.verify;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.AmendmentRefusal.Reason;
import granary.protocol.charter.Charter;
import granary.protocol.charter.Horizon;
import granary.protocol.charter.Ready;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.charter.TermsCheck;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Terms;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Verifies each step from the present epoch to the next: amendments, ready signatures, the opening block, its echoes and the handover. */
public final class CharterVerifier {
    private final Epoch epoch;
    private final SignatureScheme scheme;
    private final CommitteeVerifier executors;

    CharterVerifier(Epoch epoch, SignatureScheme scheme) {
        this.epoch = epoch;
        this.scheme = scheme;
        executors = new CommitteeVerifier(epoch, Layer.EXECUTION, scheme);
    }

    /** Returns the charter that would give the next epoch these terms. It checks nothing. */
    public Charter draft(Terms terms, long deadlineMillis) {
        return new Charter(
                epoch.network(),
                epoch.number() + 1,
                CharteredEpoch.openingOf(epoch).digest(),
                deadlineMillis,
                terms);
    }

    /** Makes every check that a signer or a node makes, and returns the first reason that applies. */
    public Optional<AmendmentRefusal> refusal(Amendment amendment, long chainMillis) {
        return refusalOfOrigin(amendment, chainMillis)
                .or(() -> refusalOfDeadline(amendment.charter(), chainMillis))
                .or(() -> TermsCheck.refusal(epoch, amendment.terms()))
                .or(() -> refusalOfCount(amendment));
    }

    /** Whether enough members have signed it as the next epoch's charter, whatever its terms are. Every release judges that alike. */
    public boolean isAgreed(Amendment amendment) {
        return refusalOfCount(amendment)
                .or(() -> refusalOfOrigin(amendment, amendment.charter().deadlineMillis()))
                .isEmpty();
    }

    /** Checks one node's signature, by its seat in the charter. The caller judges the minute. */
    public Verdict<Ready> ready(Charter charter, NodeId seat, Ready ready, Signature signature) {
        return Verified.unless(
                ready.charter().equals(charter.hash())
                        ? new CommitteeVerifier(epoch, charter.terms().committee(seat.layer()), scheme)
                                .one(ready, seat.index(), signature)
                        : Fault.BAD_CHARTER,
                ready);
    }

    /**
     * Checks what a voter must know of an opening block's first proposal, beyond the rules for any empty block: that its
     * amendment may be enacted at the block's time, and that its nodes were ready in that minute.
     */
    public Verdict<Block> proposal(Block opening, ReadySignatures signatures) {
        Block.Opening contents = opening.opening();
        long timeMillis = opening.header().timeMillis();
        if (contents == null
                || contents.extension().length() > 0
                || refusal(contents.amendment(), timeMillis).isPresent()) {
            return new Rejected<>(Fault.BAD_CHARTER);
        }
        Charter charter = contents.amendment().charter();
        Ready ready = Ready.at(charter.hash(), timeMillis);
        boolean allReady = signatures.suffice(epoch.terms(), charter.terms())
                && charter.terms().committees().stream()
                        .allMatch(committee -> new CommitteeVerifier(epoch, committee, scheme)
                                        .atLeast(committee.liveQuorum(), ready, signatures.in(committee.layer()))
                                == null);
        return Verified.unless(allReady ? null : Fault.NOT_READY, opening);
    }

    /** Checks all of a handover but its echoes. An executor signs its echo only of such a block. */
    public Verdict<Block> decided(Block opening, Decision decision) {
        return Verified.unless(faultInDecision(opening, decision), opening);
    }

    /** Whether the block could end this epoch, if it were decided. */
    public boolean mayOpenNext(Block opening) {
        return faultInOpening(opening) == null;
    }

    /** Whether each signature is by that member's governance key, however few they are. */
    public boolean areGenuine(Signable statement, CommitteeSignatures signatures) {
        byte[] signed = epoch.bytesToSign(statement);
        List<Member> members = epoch.members();
        return signatures.entries().stream()
                .allMatch(entry -> entry.signer() < members.size()
                        && members.get(entry.signer()).governs()
                        && scheme.verify(members.get(entry.signer()).governanceKey(), signed, entry.signature()));
    }

    boolean isAgreed(Signable statement, CommitteeSignatures signatures) {
        return signatures.count() >= Amendment.signaturesNeeded(epoch) && areGenuine(statement, signatures);
    }

    public Verdict<Signed<OpeningEcho>> echo(Signed<OpeningEcho> echo) {
        return executors.signed(echo);
    }

    /** Makes the handover, once n − f executors have echoed this block. */
    public Optional<Handover> gather(
            Block opening, Decision decision, Collection<Verified<Signed<OpeningEcho>>> echoes) {
        return executors
                .gather(epoch.execution().liveQuorum(), new OpeningEcho(decision.round(), opening.digest()), echoes)
                .map(signatures -> new Handover(opening, decision, signatures));
    }

    /** Returns the epoch that the handover begins. */
    Verdict<Epoch> handover(Handover handover) {
        Fault fault = faultInDecision(handover.block(), handover.decision());
        if (fault == null) {
            fault = executors.atLeast(
                    epoch.execution().liveQuorum(),
                    new OpeningEcho(
                            handover.decision().round(), handover.block().digest()),
                    handover.echoes());
        }
        return fault == null ? new Verified<>(new CharteredEpoch(epoch, handover)) : new Rejected<>(fault);
    }

    private @Nullable Fault faultInDecision(Block opening, Decision decision) {
        Fault fault = faultInOpening(opening);
        if (fault != null) {
            return fault;
        }
        return switch (decision) {
            case Decision.Ordered(VoteCertificate finalization) ->
                finalization.view() <= opening.header().parentView()
                        ? Fault.BROKEN_CHAIN
                        : new OrderingVerifier(epoch, scheme).faultInFinality(opening.header(), finalization);
            case Decision.Adopted adopted ->
                isAgreed(adopted.statementOn(opening.digest()), adopted.members()) ? null : Fault.NOT_FINALIZED;
        };
    }

    private @Nullable Fault faultInOpening(Block opening) {
        BlockHeader header = opening.header();
        boolean agreed = opening.amendment()
                .filter(amendment -> refusalOfCount(amendment)
                        .or(() -> refusalOfOrigin(amendment, header.timeMillis()))
                        .isEmpty())
                .isPresent();
        if (!agreed) {
            return Fault.BAD_CHARTER;
        }
        if (Epoch.numberOfView(header.parentView()) != epoch.number()) {
            return Fault.BROKEN_CHAIN;
        }
        if (header.height() <= epoch.start().height()
                || header.timeMillis() <= epoch.start().timeMillis()) {
            return Fault.WRONG_EPOCH;
        }
        return null;
    }

    private Optional<AmendmentRefusal> refusalOfOrigin(Amendment amendment, long chainMillis) {
        Charter charter = amendment.charter();
        if (!charter.network().equals(epoch.network())) {
            return Reason.OTHER_NETWORK.because(
                    "it is for the network " + charter.network() + ", and this is " + epoch.network());
        }
        if (charter.epoch() != epoch.number() + 1) {
            return Reason.STALE.because(
                    "it is for epoch %d, but the next epoch is %d".formatted(charter.epoch(), epoch.number() + 1));
        }
        if (!charter.previousOpening().equals(CharteredEpoch.openingOf(epoch).digest())) {
            return Reason.STALE.because("it does not name the block that opened epoch " + epoch.number());
        }
        if (chainMillis > charter.deadlineMillis()) {
            return Reason.STALE.because("its deadline has passed");
        }
        byte[] consent = epoch.bytesToSign(charter.consent());
        List<Member> members = epoch.members();
        for (CommitteeSignatures.Entry entry : amendment.signatures().entries()) {
            if (entry.signer() >= members.size() || !members.get(entry.signer()).governs()) {
                return Reason.FORGED.because("member " + entry.signer() + " has no governance key");
            }
            Member member = members.get(entry.signer());
            if (!scheme.verify(member.governanceKey(), consent, entry.signature())) {
                return Reason.FORGED.because("the governance key of " + member.name() + " did not sign this charter");
            }
        }
        return Optional.empty();
    }

    /** This is no rule for handovers, since earlier releases may have enacted such a charter. */
    private static Optional<AmendmentRefusal> refusalOfDeadline(Charter charter, long nowMillis) {
        return Horizon.includes(charter.deadlineMillis(), nowMillis)
                ? Optional.empty()
                : Reason.BAD_PARAMETERS.because(
                        "its deadline is over %d days away, so no later charter could overtake it"
                                .formatted(Horizon.LIFETIME_DAYS));
    }

    private Optional<AmendmentRefusal> refusalOfCount(Amendment amendment) {
        int count = amendment.signatures().count();
        int needed = Amendment.signaturesNeeded(epoch);
        return count >= needed
                ? Optional.empty()
                : Reason.TOO_FEW_SIGNATURES.because(
                        "it has %d of the %d members' signatures that it needs".formatted(count, needed));
    }
}
