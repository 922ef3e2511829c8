package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;

/**
 * A value in the ledger's authenticated state (the register): an account, an asset, a hold, a ticket's use, a payment's returns, or a member's book,
 * list of assets, key log or daily counters. Its layout starts with that of its key.
 */
public sealed interface RegisterRecord extends Encodable
        permits Account, Asset, Hold, MemberBook, Catalogue, KeyLogHead, DailyCounters, TicketUse, ReturnedPayment {
    RecordKey key();

    static RegisterRecord read(LayoutReader in) {
        return switch (RecordKey.read(in)) {
            case RecordKey.OfAccount(long number) -> Account.read(number, in);
            case RecordKey.OfAsset(AssetId id) -> Asset.read(id, in);
            case RecordKey.OfHold(HoldId id) -> Hold.read(id, in);
            case RecordKey.OfBook(int member) -> MemberBook.read(member, in);
            case RecordKey.OfCatalogue(int member) -> Catalogue.read(member, in);
            case RecordKey.OfKeyLog log -> KeyLogHead.read(log, in);
            case RecordKey.OfCounters group -> DailyCounters.read(group, in);
            case RecordKey.OfTicket(Hash name) -> TicketUse.read(name, in);
            case RecordKey.OfReturns(long account, long sequence) -> ReturnedPayment.read(account, sequence, in);
        };
    }
}
