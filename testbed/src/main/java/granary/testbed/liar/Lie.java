package granary.testbed.liar;

import granary.protocol.genesis.Layer;
import java.util.List;

/** The lies that a node can be made to tell, each with the figures in which honest parties show that they met it. */
public enum Lie {
    WITHHOLD("storage", "withhold", "pieces.overdue", "pieces.refused"),
    CORRUPT("storage", "corrupt", "blamed.bad-piece"),
    SIGN_WITHOUT_STORING("storage", "sign-without-storing", "pieces.refused"),
    DISPERSER_WITHHOLD("disperser", "withhold", "pieces.overdue", "client.dispersers_left"),
    BAD_ENCODING("disperser", "bad-encoding", "void_batches"),
    FLOOD("disperser", "flood", "pieces_deferred"),
    EQUIVOCATE("ordering", "equivocate", "blamed.equivocation"),
    SILENT("ordering", "silent", "views.timed_out", "views.cut_short"),
    CENSOR("ordering", "censor", "views.left_out"),
    SLOW_LEADER("ordering", "slow-leader", "views.late"),
    UNCERTIFIED("ordering", "uncertified", "blamed.uncertified", "blamed.bad-proposal", "blamed.not-finalized"),
    FALSE_ROOT("execution", "false-root", "blamed.false-root"),
    STALE_READ("execution", "stale-read", "blamed.stale-read", "client.watches_widened"),
    BAD_SNAPSHOT("execution", "bad-snapshot", "blamed.bad-snapshot", "snapshot.stalled_requests"),
    FALSE_ENTRIES("execution", "false-entries", "blamed.false-entries", "blamed.withheld-entries", "blamed.bad-proof");

    private final String role;
    private final String title;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> caughtFigures;

    Lie(String role, String title, String... caughtFigures) {
        this.role = role;
        this.title = title;
        this.caughtFigures = List.of(caughtFigures);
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

    /** Its name in a {@link Plot}, where the two roles of a storage node must not be confused. */
    public String switchName() {
        return role.equals("disperser") ? "lie:disperser-" + title : "lie:" + title;
    }

    /** The figure in which a liar counts each message that it forged, altered, delayed or suppressed. */
    public String toldFigure() {
        return "lie." + role + "." + title + ".told";
    }

    /**
     * A {@code blamed} figure or a void batch shows a lie for certain. The others count what a slow or unlucky node can
     * cause too, because silence cannot be told from slowness.
     */
    public List<String> caughtFigures() {
        return caughtFigures;
    }

    @Override
    public String toString() {
        return role + ":" + title;
    }
}
