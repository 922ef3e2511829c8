package granary.client.trade;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Explains to a signer, in plain words, all that a draft would do. It uses only the body and the verified proofs. */
public final class DraftSummary {
    private static final int FENCED_COLUMNS = 64;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss 'UTC on' uuuu-MM-dd").withZone(ZoneOffset.UTC);

    private final Draft draft;
    private final TransactionBody body;
    private final ReferencedRecords referenced;
    private final OperationDescriptions sentences;
    private final Set<PublicKey> yours;

    private DraftSummary(Draft draft, Set<PublicKey> yours) {
        this.draft = draft;
        this.yours = Set.copyOf(yours);
        body = draft.body();
        referenced = draft.referencedRecords();
        sentences = new OperationDescriptions(referenced);
    }

    /** Makes the summary for a reader who holds these keys, which may be none. */
    public static DraftSummary of(Draft draft, Set<PublicKey> yours) {
        return new DraftSummary(draft, yours);
    }

    public List<String> operations() {
        return body.operations().stream().map(sentences::of).toList();
    }

    /** Anybody may call an asset USD, so each is shown with the member that stands behind it. */
    public List<String> assets() {
        return draft.proofBundle().recordProofs().stream()
                .map(RecordProof::record)
                .<Asset>mapMulti((record, assets) -> {
                    if (record.orElse(null) instanceof Asset asset) {
                        assets.accept(asset);
                    }
                })
                .map(asset -> "%s is %s, issued by %s."
                        .formatted(
                                asset.id(),
                                OperationDescriptions.of(asset.goods()),
                                SafeText.of(referenced
                                        .epoch()
                                        .members()
                                        .get(asset.id().member())
                                        .name())))
                .toList();
    }

    /** Describes the effect on each account, the reader's accounts first. */
    public List<String> changes() {
        var own = new ArrayList<String>();
        var others = new ArrayList<String>();
        new BalanceChanges(body.operations(), referenced).words().forEach((account, change) -> {
            Keyring keys = referenced.accountAtHand(account).map(Account::keys).orElse(null);
            if (keys == null || Collections.disjoint(keys.keys(), yours)) {
                others.add("Account %d %s.".formatted(account, change));
            } else {
                own.add(sharing(keys)
                        .map(caution -> "SHARED account %d %s. %s".formatted(account, change, caution))
                        .orElse("YOUR account %d %s.".formatted(account, change)));
            }
        });
        own.addAll(others);
        return own;
    }

    public List<String> signers() {
        return body.signers().stream()
                .map(key -> "%s %s%s"
                        .formatted(
                                draft.signature(key).isPresent() ? "signed: " : "waiting:",
                                draft.nameOf(key),
                                yours.contains(key) ? " (yours)" : ""))
                .toList();
    }

    public String window() {
        Instant opens = Instant.ofEpochMilli(draft.opensMillis());
        Instant closes = Instant.ofEpochMilli(draft.closesMillis());
        return draft.hasDeadline()
                ? "Its deadline is %s. Once all have signed, whoever has this file can settle it, once, at any moment from %s until then. %s"
                        .formatted(TIME.format(closes), TIME.format(opens), callingOff(closes))
                : "It can run from %s to %s, and at no other time.".formatted(opens, closes);
    }

    public String reference() {
        return SafeText.of(body.reference());
    }

    public String memo() {
        return SafeText.ofMemo(body.memo());
    }

    /** Returns the lines that quote the reference and the memo, of which there are none if both are empty. */
    public List<String> draftersText() {
        var lines = new ArrayList<String>();
        section(lines, "Its reference, which every party's statement will show:", fenced(reference()));
        section(lines, "Its drafter's memo, which changes nothing:", fenced(memo()));
        return lines;
    }

    /** Returns warnings about what the proofs leave open. Whose keys are whose is the one thing here that an old proof can get wrong. */
    public List<String> cautions() {
        var cautions = new ArrayList<String>();
        if (draft.lacksProofsOfHolds()) {
            cautions.add("WARNING: it ends a hold without proving how much that holds, so it cannot be signed.");
        }
        body.signers().stream()
                .filter(key -> draft.hasDeadline() && draft.signedForBy(key).isEmpty())
                .forEach(key -> cautions.add(
                        "WARNING: the key %s is no party's by its proofs, so whoever signs with it may be unable to call this off."
                                .formatted(key.toString().substring(0, 16))));
        draft.parties().stream()
                .filter(party -> !party.keys().isSatisfiedBy(body.signers()))
                .forEach(party -> cautions.add(
                        "WARNING: by its proofs, these keys cannot sign for %s. If it is yours now, they can."
                                .formatted(party)));
        oldestKeysMillis()
                .ifPresent(millis -> cautions.add(
                        "Keys are as proven at %s or later. Yours signs for every account above that it controls."
                                .formatted(Instant.ofEpochMilli(millis))));
        long present = draft.proofBundle().epoch().number();
        if (draft.proofBundle().recordProofs().stream()
                .anyMatch(proof -> proof.seal().epoch() < present)) {
            cautions.add(
                    "WARNING: its proofs are of an epoch that has ended, whose keys could have forged them. If in doubt, have it drafted again.");
        }
        return cautions;
    }

    /**
     * Returns the whole summary. The drafter's own text comes first and is marked as quoted, so that it can neither
     * scroll the rest away nor pass for a part of it.
     */
    public String text() {
        var lines = new ArrayList<>(heading());
        lines.addAll(draftersText());
        List<String> operations = operations();
        section(
                lines,
                operations.size() == 1 ? "It does this:" : "It does all of this, or none of it:",
                IntStream.range(0, operations.size())
                        .mapToObj(step -> (step + 1) + ". " + operations.get(step))
                        .toList());
        section(lines, "Where:", assets());
        section(lines, "So:", changes());
        section(lines, "Signatures:", signers());
        lines.add("");
        lines.add(window());
        lines.addAll(cautions());
        return String.join("\n", lines);
    }

    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("id", body.id().toString())
                .put("origin", Long.toString(body.origin()))
                .put("body_hash", body.hash().toString())
                .put("opens", Instant.ofEpochMilli(draft.opensMillis()).toString())
                .put("closes", Instant.ofEpochMilli(draft.closesMillis()).toString())
                .put("reference", reference())
                .put("memo", memo())
                .put("complete", draft.missing().isEmpty());
        json.set("operations", OperationJson.write(body, draft.proofBundle()));
        ArrayNode signers = json.putArray("signers");
        for (PublicKey key : body.signers()) {
            ArrayNode parties = signers.addObject()
                    .put("key", key.toString())
                    .put("signed", draft.signature(key).isPresent())
                    .put("yours", yours.contains(key))
                    .putArray("for");
            draft.signedForBy(key).forEach(party -> parties.add(party.toString()));
        }
        return json.put("words", text());
    }

    /** Version 3 takes no call-off until a day before the deadline. No ledger goes back to an earlier version or time than its proofs show. */
    private String callingOff(Instant deadline) {
        Instant earliest = deadline.minus(Duration.ofDays(1));
        return referenced.epoch().version() >= ProtocolVersions.FOURTH
                        || earliest.toEpochMilli() <= oldestKeysMillis().orElse(0)
                ? "Until it settles, any party that signs it can call it off."
                : "From %s until it settles, any party that signs it can call it off. BEFORE THEN NOBODY CAN, until the ledger runs version 4 of the protocol."
                        .formatted(TIME.format(earliest));
    }

    private OptionalLong oldestKeysMillis() {
        return draft.proofBundle().recordProofs().stream()
                .filter(proof -> proof.key() instanceof RecordKey.OfAccount)
                .mapToLong(proof -> proof.seal().timeMillis())
                .min();
    }

    private List<String> heading() {
        Ticket ticket = body.ticket();
        return ticket == null
                ? List.of("Transaction %s of %s".formatted(body.id(), draft.origin()))
                : List.of(
                        "Draft %s of %s. It may run under another id, so ask for its outcome with this file."
                                .formatted(body.id(), draft.origin()),
                        "Its ticket is %s. Any other draft can settle as well as this one, even if it has the same id and terms."
                                .formatted(ticket.name()));
    }

    /** Anybody can open an account that lists the reader's key, so one key does not make an account the reader's. */
    private Optional<String> sharing(Keyring keys) {
        long own = keys.keys().stream().filter(yours::contains).count();
        if (keys.keys().size() - own >= keys.threshold()) {
            return Optional.of("Others can spend from it without you.");
        }
        return own < keys.threshold() ? Optional.of("You cannot spend from it without others.") : Optional.empty();
    }

    private static List<String> fenced(String text) {
        int[] points = text.codePoints().toArray();
        return IntStream.iterate(0, start -> start < points.length, start -> start + FENCED_COLUMNS)
                .mapToObj(start -> "| " + new String(points, start, Math.min(FENCED_COLUMNS, points.length - start)))
                .toList();
    }

    private static void section(List<String> lines, String heading, List<String> items) {
        if (!items.isEmpty()) {
            lines.add("");
            lines.add(heading);
            items.forEach(item -> lines.add("  " + item));
        }
    }
}
