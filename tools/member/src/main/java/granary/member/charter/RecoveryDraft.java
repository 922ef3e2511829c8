package granary.member.charter;

import granary.member.ceremony.PublicFiles;
import granary.protocol.chain.Block;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.message.DirectoryContents;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.verify.Verifier;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The file that members pass round in a recovery. They sign it twice: first the stop and the charter, and then, once the nodes have
 * answered, the plan. A signer needs nothing else but genesis.
 */
public record RecoveryDraft(
        AmendmentDraft charter, Stop stop, @Nullable RecoveryPlan plan) {
    /** A round may be dated this far ahead of a signer's clock. A later one would shut out every round until then. */
    private static final long MAX_AHEAD_SECONDS = 900;

    /** @param recovery all of it, in hexadecimal */
    record Document(String recovery) {}

    /** A round's number is the network's age in seconds, so that a later draft overtakes an earlier one without asking anybody. */
    public static RecoveryDraft of(AmendmentDraft charter, long nowMillis) {
        Verifier verifier = charter.verifier();
        return new RecoveryDraft(
                charter,
                new Stop(verifier.opening().digest(), roundAt(verifier.epoch(), nowMillis), CommitteeSignatures.NONE),
                null);
    }

    /** Verifies the handovers and the addresses. The rest is judged by {@link #flaw}. */
    public static RecoveryDraft read(Path file, Genesis genesis) {
        return PublicFiles.readJson(
                file,
                "recovery",
                Document.class,
                document -> LayoutReader.decode(
                        PublicFiles.bytes(
                                document.recovery(), document.recovery().length() / 2, "the recovery"),
                        in -> new RecoveryDraft(
                                AmendmentDraft.of(DirectoryContents.read(in), genesis),
                                Stop.read(in),
                                in.flag() ? RecoveryPlan.read(in) : null)));
    }

    /** Adds the handovers that the reader knows. */
    public RecoveryDraft seenBy(Verifier reader) {
        return new RecoveryDraft(charter.seenBy(reader), stop, plan);
    }

    public void write(Path file) {
        LayoutWriter out = new LayoutWriter().put(charter.contents()).put(stop).flag(plan != null);
        if (plan != null) {
            out.put(plan);
        }
        PublicFiles.writeJson(file, new Document(HexFormat.of().formatHex(out.toArray())));
    }

    /** The epoch that it would end. */
    public Epoch epoch() {
        return charter.verifier().epoch();
    }

    /** Names all that a member signs at this step. */
    public Hash hash() {
        return HashDomain.LEAF.hash(
                out -> out.put(statement()).put(charter.charter().hash()));
    }

    /** A plan may repeat an earlier opening block, whose amendment is not the one that the stop came with. */
    public Amendment enacted() {
        return plan == null
                ? charter.amendment()
                : plan.adoption().block().amendment().orElseThrow();
    }

    /** Whether the next epoch, which the verifier must know, began with this plan's block. */
    public boolean isEnactedIn(Verifier later) {
        return plan != null
                && later.at(epoch().number() + 1)
                        .opening()
                        .equals(plan.adoption().block().header());
    }

    public List<String> changes() {
        return new CharterSummary(epoch(), enacted()).changes();
    }

    public boolean isForced() {
        return plan != null && plan.isForced();
    }

    /** Returns why nodes would ignore it, however many members signed. */
    public Optional<String> flaw(long nowMillis) {
        Verifier verifier = charter.verifier();
        Optional<String> inCharter = charter.refusal(nowMillis)
                .map(AmendmentRefusal::explanation)
                .or(() -> verifier.recoveries().flawIn(charter.charter()));
        if (inCharter.isPresent()) {
            return inCharter;
        }
        if (!stop.opening().equals(verifier.opening().digest())
                || (plan != null && plan.adoption().round() != stop.round())) {
            return Optional.of("its parts are of different epochs or rounds");
        }
        if (stop.round() - MAX_AHEAD_SECONDS > roundAt(epoch(), nowMillis)) {
            return Optional.of("it is dated " + drafted() + ", so the drafter's clock or this one is wrong");
        }
        if (!verifier.charters().areGenuine(statement(), signatures())) {
            return Optional.of("it has a signature that no present governance key made");
        }
        return plan == null ? Optional.empty() : verifier.recoveries().flawIn(plan);
    }

    public RecoveryDraft signedWith(Signer governanceKey) {
        int member = charter.memberWith(governanceKey);
        return plan == null
                ? new RecoveryDraft(
                        charter.signedWith(governanceKey), stop.signedBy(epoch(), member, governanceKey), null)
                : with(plan.signedBy(epoch(), member, governanceKey));
    }

    public RecoveryDraft with(RecoveryPlan made) {
        return new RecoveryDraft(charter, stop, made);
    }

    /** Adds up the signatures on two copies of one draft. */
    public RecoveryDraft and(RecoveryDraft other) {
        MalformedException.require(
                hash().equals(other.hash()), "the files are of different recoveries, or of different steps");
        return plan == null
                ? new RecoveryDraft(
                        charter.and(other.charter),
                        new Stop(stop.opening(), stop.round(), stop.members().and(other.signatures())),
                        null)
                : with(plan.with(other.signatures()));
    }

    public boolean isAgreed() {
        return signers() >= Amendment.signaturesNeeded(epoch());
    }

    /** The names of the members that may sign this step, and have not. */
    public List<String> unsigned() {
        List<Member> members = epoch().members();
        return IntStream.range(0, members.size())
                .filter(member -> members.get(member).governs() && !hasSigned(member))
                .mapToObj(member -> members.get(member).name())
                .toList();
    }

    public String aboutSignatures() {
        return "It has %d of the %d members' signatures that it needs.%s"
                .formatted(
                        signers(),
                        Amendment.signaturesNeeded(epoch()),
                        isAgreed() ? "" : " Still to sign: " + String.join(", ", unsigned()) + ".");
    }

    /** Tells a signer what it would agree to. */
    public String inWords() {
        var lines = new ArrayList<String>();
        lines.add("This is the %s of a recovery of %s, drafted at %s. Its hash is"
                .formatted(plan == null ? "stop" : "plan", epoch().name(), drafted()));
        lines.add("  " + hash());
        if (plan == null) {
            lines.add("It ends epoch %d for good: nothing more is saved until the members have also signed a plan."
                    .formatted(epoch().number()));
        } else {
            Block block = plan.adoption().block();
            lines.add("It begins epoch %d above block %,d, on the reports of %d executors."
                    .formatted(
                            epoch().number() + 1,
                            block.height() - 1,
                            plan.reports().size()));
            lines.add(
                    plan.isForced()
                            ? "WARNING: it is FORCED. Their reports do not prove that no saved transfer is lost. Compare your own receipts."
                            : plan.repeatsARound()
                                    ? "It is only as safe as the earlier plan that it repeats. If that one was FORCED, compare your own receipts."
                                    : "Their reports prove that no saved transfer is lost.");
            if (plan.repeatsARound()) {
                lines.add("An earlier plan was adopted, by the word of %s."
                        .formatted(plan.reports().stream()
                                .filter(report -> report.statement().adoptedRound() > 0)
                                .map(report -> NodeId.execution(report.signer()))
                                .toList()));
            }
            if (block.nonces().isEmpty() || !enacted().equals(charter.amendment())) {
                lines.add(
                        "It repeats an earlier opening block, which may have counted already. If orderers are still lost afterwards, recover again.");
            }
        }
        List<String> changes = changes();
        changes.forEach(change -> lines.add("- " + change));
        lines.add(changes.isEmpty() ? "Its charter changes nothing." : "Nothing else changes.");
        lines.add(aboutSignatures());
        return String.join("\n", lines);
    }

    private long signers() {
        return IntStream.range(0, epoch().members().size())
                .filter(this::hasSigned)
                .count();
    }

    private boolean hasSigned(int member) {
        return signatures().has(member)
                && (plan != null || charter.amendment().signatures().has(member));
    }

    private Signable statement() {
        return plan == null ? stop.statement() : plan.adoption().statement();
    }

    private CommitteeSignatures signatures() {
        return plan == null ? stop.members() : plan.adoption().members();
    }

    private Instant drafted() {
        return Instant.ofEpochSecond(epoch().createdMillis() / 1000 + stop.round());
    }

    private static int roundAt(Epoch epoch, long millis) {
        return Math.clamp((millis - epoch.createdMillis()) / 1000, 1, Integer.MAX_VALUE);
    }
}
