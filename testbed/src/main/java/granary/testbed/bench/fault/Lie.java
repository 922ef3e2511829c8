package granary.testbed.bench.fault;

import granary.protocol.verify.Fault;
import java.util.List;

/** The lies that a node can be made to tell, each with the faults for which honest parties blame it. */
public enum Lie implements Action {
    WITHHOLD(Role.STORAGE, "withhold", Fault.WITHHELD),
    CORRUPT(Role.STORAGE, "corrupt", Fault.BAD_PIECE),
    SIGN_WITHOUT_STORING(Role.STORAGE, "sign-without-storing", Fault.WITHHELD),
    DISPERSER_WITHHOLD(Role.DISPERSER, "withhold", Fault.WITHHELD),
    BAD_ENCODING(Role.DISPERSER, "bad-encoding", Fault.BAD_CODING),
    FLOOD(Role.DISPERSER, "flood", Fault.OVER_QUOTA),
    EQUIVOCATE(Role.ORDERING, "equivocate", Fault.EQUIVOCATION),
    SILENT(Role.ORDERING, "silent"),
    CENSOR(Role.ORDERING, "censor"),
    SLOW_LEADER(Role.ORDERING, "slow-leader"),
    UNCERTIFIED(Role.ORDERING, "uncertified", Fault.UNCERTIFIED),
    FALSE_ROOT(Role.EXECUTION, "false-root", Fault.FALSE_ROOT),
    STALE_READ(Role.EXECUTION, "stale-read", Fault.STALE_READ),
    BAD_SNAPSHOT(Role.EXECUTION, "bad-snapshot", Fault.BAD_SNAPSHOT);

    private final Role role;
    private final String title;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Fault> caughtAs;

    Lie(Role role, String title, Fault... caughtAs) {
        this.role = role;
        this.title = title;
        this.caughtAs = List.of(caughtAs);
    }

    public Role role() {
        return role;
    }

    public String title() {
        return title;
    }

    @Override
    public String word() {
        return "lie:" + title;
    }

    /** Its name on the switchboard, where two roles of one node must not be confused. */
    public String switchName() {
        return role == Role.DISPERSER ? "lie:disperser-" + title : word();
    }

    /** The figure in which a liar counts how often it told this lie. */
    public String toldFigure() {
        return "lie." + role + "." + title + ".told";
    }

    /** Empty for a lie that cannot be told from slowness, and is only routed around. */
    public List<String> caughtFigures() {
        return caughtAs.stream().map(fault -> "blamed." + fault).toList();
    }
}
