package granary.runtime.link;

import java.util.Locale;

/** The kinds of link failure, each with its counter and what the operator should do about it. */
enum LinkFailure {
    REFUSED_CONNECTIONS("If it is not a member's, shut it out with the firewall"),
    FAILED_DIALS("Check that address in genesis, and ask its owner which key runs there"),
    UNRESOLVED_NAMES("Check that name in genesis, and this machine's DNS"),
    OTHER_RELEASES("Upgrade whichever is older, as CHANGELOG.md says"),
    UNANSWERED_CHALLENGES("Unless the member's key signs again, its links will end within two days or so"),
    UNANSWERED_CALLS("Check that this address leads here, the firewall, and 'listen' in node.toml"),
    DEAD_LINKS("It is dialed again; if this goes on, check that peer and any proxy on the way"),
    DROPPED_LINKS("It may connect again; if this goes on, tell its owner"),
    EVICTED_LINKS("It may connect again; if this goes on, tell its owner that it is too slow"),
    REFUSED_CLIENTS("That member should share one client among its programs"),
    OVERSIZED_MESSAGES("This is a fault of ours: report it");

    final String counter = name().toLowerCase(Locale.ROOT);
    final String advice;

    LinkFailure(String advice) {
        this.advice = advice;
    }
}
