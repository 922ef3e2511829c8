package granary.testbed.byzantine.plan;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.List;

/**
 * The lies that a node or a member can be made to tell, each with the metrics in which honest parties show that they
 * met it.
 */
public enum Lie {
    WITHHOLD("storage", "withhold", "pieces.overdue", "pieces.refused"),
    CORRUPT("storage", "corrupt", "blamed.bad-piece", "blamed.bad-signature"),
    SIGN_WITHOUT_STORING("storage", "sign-without-storing", "pieces.refused"),
    DISPERSER_WITHHOLD("disperser", "withhold", "pieces.overdue", "client.in_own_lane"),
    BAD_ENCODING("disperser", "bad-encoding", "void_batches"),
    FLOOD("disperser", "flood", "pieces_deferred"),
    HOARD("disperser", "hoard", "pieces_deferred"),
    EQUIVOCATE("ordering", "equivocate", "blamed.equivocation"),
    SILENT("ordering", "silent", "views.timed_out", "views.cut_short"),
    CENSOR("ordering", "censor"),
    SLOW_LEADER("ordering", "slow-leader"),
    STALL("ordering", "stall", "views.timed_out"),
    UNCERTIFIED(
            "ordering",
            "uncertified",
            "blamed.uncertified",
            "blamed.bad-proposal",
            "blamed.overdrawn",
            "blamed.not-finalized"),
    FALSE_ROOT("execution", "false-root", "blamed.false-root"),
    STALE_READ("execution", "stale-read", "blamed.stale-read", "client.watches_widened", "client.answered_by_another"),
    BAD_SNAPSHOT("execution", "bad-snapshot", "blamed.bad-snapshot", "snapshot.stalled_requests"),
    FALSE_ENTRIES("execution", "false-entries", "blamed.false-entries", "blamed.withheld-entries", "blamed.bad-proof"),
    FALSE_ECHO("execution", "false-echo", "blamed.too-few-signatures");

    /** The lies that a member's client can tell, in its own lane. */
    public static final List<Lie> OF_MEMBERS = List.of(BAD_ENCODING, FLOOD, HOARD);

    private final String role;
    private final String title;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> caughtMetrics;

    Lie(String role, String title, String... caughtMetrics) {
        this.role = role;
        this.title = title;
        this.caughtMetrics = List.of(caughtMetrics);
    }

    /** The name of its layer, or {@code disperser} for a storage node that lies about the batches it cuts. */
    public String role() {
        return role;
    }

    public String title() {
        return title;
    }

    public Layer layer() {
        return switch (role) {
            case "ordering" -> Layer.ORDERING;
            case "execution" -> Layer.EXECUTION;
            default -> Layer.STORAGE;
        };
    }

    public boolean mayBeToldBy(Principal teller) {
        return teller instanceof NodeId node ? node.layer() == layer() : OF_MEMBERS.contains(this);
    }

    public List<LieVariant> variants() {
        return switch (this) {
            case WITHHOLD ->
                List.of(LieVariant.SILENT, LieVariant.LATE_REFUSAL, LieVariant.LATE_PIECES, LieVariant.SOME_ORDERERS);
            case CORRUPT -> List.of(LieVariant.BAD_PIECES, LieVariant.BAD_SIGNATURES);
            case SIGN_WITHOUT_STORING -> List.of(LieVariant.SINGLY, LieVariant.PADDED);
            case DISPERSER_WITHHOLD ->
                List.of(
                        LieVariant.BARE_QUORUM,
                        LieVariant.ONE_SHORT,
                        LieVariant.DAWDLE,
                        LieVariant.DROP,
                        LieVariant.PART,
                        LieVariant.LATE_PIECES,
                        LieVariant.SOME_ORDERERS);
            case BAD_ENCODING ->
                List.of(
                        LieVariant.PARITY_PIECE,
                        LieVariant.PADDING,
                        LieVariant.SIGNATURE,
                        LieVariant.PLAIN_PIECE,
                        LieVariant.MALFORMED,
                        LieVariant.FALSE_WORK);
            case FLOOD ->
                List.of(
                        LieVariant.THIN,
                        LieVariant.FULL,
                        LieVariant.SCATTER,
                        LieVariant.BLOAT,
                        LieVariant.SUBMIT,
                        LieVariant.PHANTOMS,
                        LieVariant.PIECES);
            case HOARD -> List.of(LieVariant.THIN, LieVariant.ONE_SHORT, LieVariant.POSTDATED);
            case CENSOR -> List.of(LieVariant.EMPTY, LieVariant.JUNK, LieVariant.AHEAD);
            case SLOW_LEADER -> List.of(LieVariant.LATE, LieVariant.AHEAD, LieVariant.HIDE);
            case STALL ->
                List.of(LieVariant.LATE, LieVariant.AHEAD, LieVariant.HIDE, LieVariant.TIMEOUT, LieVariant.PART);
            case UNCERTIFIED ->
                List.of(
                        LieVariant.NO_SIGNATURES,
                        LieVariant.FORGED,
                        LieVariant.ONE_SHORT,
                        LieVariant.REPEATED,
                        LieVariant.EXPIRED,
                        LieVariant.OVERDRAWN);
            case STALE_READ -> List.of(LieVariant.NO_RESULTS, LieVariant.PART, LieVariant.DAWDLE);
            case FALSE_ECHO -> List.of(LieVariant.SILENT, LieVariant.PART, LieVariant.FORGED, LieVariant.AHEAD);
            case EQUIVOCATE, SILENT, FALSE_ROOT, BAD_SNAPSHOT, FALSE_ENTRIES -> List.of();
        };
    }

    /** Of a {@link Tactic} that names none. The late lies leave time for the honest steps that must follow. */
    public int usualPercent() {
        return switch (this) {
            case DISPERSER_WITHHOLD, STALE_READ -> 55;
            case SLOW_LEADER, STALL -> 80;
            case CENSOR -> 50;
            case HOARD -> 30;
            default -> 100;
        };
    }

    /** Its name in an {@link AdversaryPlan}, where the two roles of a storage node must not be confused. */
    public String switchName() {
        return role.equals("disperser") ? "lie:disperser-" + title : "lie:" + title;
    }

    /** The figure in which a liar counts each message that it forged, altered, delayed or suppressed. */
    public String toldMetric() {
        return "lie." + role + "." + title + ".told";
    }

    /**
     * A {@code blamed} figure or a void batch shows a lie for certain. The others count what a slow or unlucky node can
     * cause too, because silence cannot be told from slowness. A lie that breaks no rule has none.
     */
    public List<String> caughtMetrics() {
        return caughtMetrics;
    }

    @Override
    public String toString() {
        return role + ":" + title;
    }
}
