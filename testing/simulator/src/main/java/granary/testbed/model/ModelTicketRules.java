package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.RecordKey;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionKey;
import java.util.Comparator;

/** The rules of tickets. It searches all the used ones each time. */
record ModelTicketRules(ModelParameters charter, ModelState records) {
    private static final long FIRST_MEMBER = 1L << 62;
    private static final long DAY_MILLIS = 86_400_000;
    private static final int REMOVED_IN_A_BLOCK = 4096;

    /** The use stays, whatever the operations then do. */
    void use(Ticket ticket, TransactionKey user, boolean callsOff, ModelSigners consent, ModelBlockTime moment)
            throws ModelRefusal {
        boolean mayUse = ticket.parties().stream()
                .anyMatch(party -> party == user.origin()
                        || records.account(party, Long.MAX_VALUE)
                                .filter(account -> FIRST_MEMBER + account.member() == user.origin())
                                .isPresent());
        boolean withinADay = ticket.deadlineMillis() - moment.timeMillis() <= DAY_MILLIS;
        ModelRefusal.unless(
                mayUse
                        && moment.timeMillis() <= ticket.deadlineMillis()
                        && (withinADay || (callsOff && charter.version() >= 4 && ticket.deadlineMillis() < 1L << 48)),
                Outcome.BAD_TICKET);
        ModelRefusal.unless(
                records.latest(new RecordKey.OfTicket(ticket.name())).isEmpty(), Outcome.TICKET_USED);

        int member = records.account(user.origin(), Long.MAX_VALUE)
                .map(Account::member)
                .orElse((int) (user.origin() - FIRST_MEMBER));
        int places = charter.limits().get(member).holds() / 4;
        long withThisOne = countOf(member) + 1;
        long ofOrigin = records.tickets().stream()
                .filter(use -> use.user().origin() == user.origin())
                .count();
        ModelRefusal.unless(
                consent.ofMember(member)
                        ? withThisOne <= places
                        : (withinADay ? 2 : 4) * withThisOne <= places && 25 * ofOrigin < places,
                Outcome.TICKETS_FULL);
        records.put(new TicketUse(ticket.name(), ticket.deadlineMillis(), member, user), moment.height());
    }

    long countOf(int member) {
        return records.tickets().stream().filter(use -> use.member() == member).count();
    }

    void forgetLapsed(ModelBlockTime moment) {
        records.tickets().stream()
                .filter(use -> use.deadlineMillis() < moment.timeMillis())
                .sorted(Comparator.comparingLong(TicketUse::deadlineMillis)
                        .thenComparing(use -> HoldId.of(use.user(), 0)))
                .limit(REMOVED_IN_A_BLOCK)
                .toList()
                .forEach(use -> records.remove(use, moment.height()));
    }
}
