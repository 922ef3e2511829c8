package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/**
 * How much of one payment has been returned. A payment has no record until its first return. The oldest records make room for new ones,
 * and the oldest that stays then says so, which rules out a return of anything that might have been forgotten.
 *
 * @param sequence the number of the entry by which the account was paid
 * @param closesAccount whether no earlier payment to this account can be returned
 * @param closesMember the same for all the accounts of its member
 */
public record ReturnedPayment(
        long account, long sequence, int member, long returned, boolean closesAccount, boolean closesMember)
        implements RegisterRecord {
    static ReturnedPayment read(long account, long sequence, LayoutReader in) {
        return new ReturnedPayment(account, sequence, in.u16(), in.i64(), in.flag(), in.flag());
    }

    public ReturnedPayment plus(long amount) {
        return new ReturnedPayment(account, sequence, member, returned + amount, closesAccount, closesMember);
    }

    public ReturnedPayment closingAccount() {
        return new ReturnedPayment(account, sequence, member, returned, true, closesMember);
    }

    public ReturnedPayment closingMember() {
        return new ReturnedPayment(account, sequence, member, returned, closesAccount, true);
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfReturns(account, sequence);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).u16(member).i64(returned).flag(closesAccount).flag(closesMember);
    }
}
