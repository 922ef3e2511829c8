package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.ProtocolVersions;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** One step of a transaction. Any numbers are well formed here: a bad amount or account is refused, with a receipt. */
public sealed interface Operation extends Encodable {
    static Operation read(LayoutReader in) {
        return switch (in.u8()) {
            case Transfer.TAG -> new Transfer(in.i64(), in.i64(), in.i64());
            case DefineAsset.TAG -> DefineAsset.readFields(in);
            case Issue.TAG -> new Issue(AssetId.read(in), in.i64(), in.i64());
            case Redeem.TAG -> new Redeem(AssetId.read(in), in.i64(), in.i64());
            case OpenAccount.TAG -> new OpenAccount(in.i64(), AssetId.read(in), Keyring.read(in));
            case SetStatus.TAG -> new SetStatus(in.i64(), AccountStatus.read(in));
            case Rekey.TAG -> new Rekey(in.i64(), Keyring.read(in));
            case PlaceHold.TAG -> new PlaceHold(in.i64(), in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
            case PostHold.TAG -> new PostHold(HoldId.read(in), in.i64());
            case ReleaseHold.TAG -> new ReleaseHold(HoldId.read(in));
            case SetRestricted.TAG -> new SetRestricted(AssetId.read(in), in.flag());
            case SetMemberConsent.TAG -> new SetMemberConsent(AssetId.read(in), in.u16(), Consent.read(in));
            case SetAccountConsent.TAG -> new SetAccountConsent(AssetId.read(in), in.i64(), Consent.read(in));
            case SetIssuerFreeze.TAG -> new SetIssuerFreeze(AssetId.read(in), in.i64(), in.flag());
            case Return.TAG ->
                new Return(in.i64(), in.i64(), in.i64(), PaymentId.read(in), in.i64(), PaymentEvidence.read(in));
            case Clear.TAG -> new Clear(in.i64(), in.each(in.u16(), NetPosition::read));
            default -> throw new MalformedException("unknown operation");
        };
    }

    /** The first version of the protocol that has this operation. */
    default int version() {
        return ProtocolVersions.FIRST;
    }

    /** Moves minor units between two accounts of one asset. The payer signs. */
    record Transfer(long from, long to, long amount) implements Operation {
        private static final int TAG = 1;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(from).i64(to).i64(amount);
        }
    }

    /**
     * Defines an asset. The member in the id signs, and so does the issuer: an account of that member, whose keys will
     * govern the asset.
     *
     * @param powers what the issuer may ever do to the asset's holders. With the power of consent, the asset begins restricted
     */
    record DefineAsset(AssetId asset, Goods goods, long issuer, IssuerPowers powers) implements Operation {
        private static final int TAG = 2;

        /** Defines an asset over whose holders the issuer has no power. */
        public DefineAsset(AssetId asset, Goods goods, long issuer) {
            this(asset, goods, issuer, IssuerPowers.NONE);
        }

        private static DefineAsset readFields(LayoutReader in) {
            AssetId asset = AssetId.read(in);
            IssuerPowers powers = IssuerPowers.read(in);
            return new DefineAsset(asset, Goods.read(in), in.i64(), powers);
        }

        @Override
        public int version() {
            return powers.isEmpty() ? ProtocolVersions.FIRST : ProtocolVersions.THIRD;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).put(powers).put(goods).i64(issuer);
        }
    }

    /**
     * Pays back some or all of a payment that {@code from} got from {@code to}. The account that pays it back signs.
     *
     * @param sequence the number of the entry by which it was paid
     */
    record Return(long from, long to, long amount, PaymentId payment, long sequence, PaymentEvidence evidence)
            implements Operation {
        /** The longest reference of a transaction with a return. The rest of an entry's reference is for the payment's name. */
        public static final int MAX_REFERENCE_BYTES = 80;

        private static final int TAG = 17;

        @Override
        public int version() {
            return ProtocolVersions.THIRD;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(from).i64(to).i64(amount).put(payment).i64(sequence).put(evidence);
        }
    }

    /** Issues new units of an asset. The asset's issuer signs. */
    record Issue(AssetId asset, long to, long amount) implements Operation {
        private static final int TAG = 3;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).i64(to).i64(amount);
        }
    }

    /** Takes units of an asset out of circulation. The asset's issuer and the holder both sign. */
    record Redeem(AssetId asset, long from, long amount) implements Operation {
        private static final int TAG = 4;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).i64(from).i64(amount);
        }
    }

    /** Opens an account. Its number modulo the number of members is the member that signs and will manage it. */
    record OpenAccount(long account, AssetId asset, Keyring keys) implements Operation {
        private static final int TAG = 5;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(account).put(asset).put(keys);
        }
    }

    /** Freezes, thaws or closes an account. The account's member signs. */
    record SetStatus(long account, AccountStatus status) implements Operation {
        private static final int TAG = 6;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(account).u8(status.code());
        }
    }

    /**
     * Replaces an account's keys. Its present keys sign. While it is frozen its member signs too, or a thief could lock
     * the owner out.
     */
    record Rekey(long account, Keyring keys) implements Operation {
        private static final int TAG = 7;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(account).put(keys);
        }
    }

    /** Sets an amount aside for {@code to}. The payer signs.
     *
     * @param poster the account whose keys may pay it out
     * @param releaser the account whose keys may give it back
     * @param expiresMillis the last ledger time at which either may, after which it goes back by itself; or {@link #NEVER}
     */
    record PlaceHold(long from, long to, long amount, long poster, long releaser, long expiresMillis)
            implements Operation {
        public static final long NEVER = 0;

        private static final int TAG = 8;

        /** Whether that account may use the hold in a clearing. Nobody else can then end it before it expires. */
        public boolean isCoverFor(long house) {
            return to == house && poster == house && releaser == house;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(from).i64(to).i64(amount).i64(poster).i64(releaser).i64(expiresMillis);
        }
    }

    /** Pays out some or all of a hold. Its poster signs. */
    record PostHold(HoldId hold, long amount) implements Operation {
        private static final int TAG = 9;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(hold).i64(amount);
        }
    }

    /** Gives back what is left of a hold. Its releaser signs, or the payer's member with the releaser or the payee. */
    record ReleaseHold(HoldId hold) implements Operation {
        private static final int TAG = 10;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(hold);
        }
    }

    /**
     * Settles net positions in one asset, from what the debtors have set aside for the house. The house signs.
     *
     * @param house an account in that asset, which is every position's counterparty. No money stays in it
     */
    record Clear(long house, List<NetPosition> positions) implements Operation {
        private static final int TAG = 18;

        public Clear {
            positions = List.copyOf(positions);
            MalformedException.require(
                    !positions.isEmpty() && positions.size() <= NetPosition.MAX_IN_TRANSACTION,
                    "a clearing has 1 to 1,000 positions");
        }

        /**
         * Whether the house gets what a creditor cannot be paid, in a transaction with these operations. Beside any other kind of operation,
         * that could leave somebody who has delivered unpaid.
         */
        public static boolean passesOverCreditors(
                int version, List<Operation> operations, LongFunction<Optional<Keyring>> keysOf) {
            return operations.stream().allMatch(Clear.class::isInstance)
                    && housesKeepUnpaid(
                            version,
                            operations.stream()
                                    .map(each -> ((Clear) each).house())
                                    .toList(),
                            keysOf);
        }

        /** Says the same of a transaction that only clears, through these houses. Houses with different keys may be the two sides of a trade. */
        public static boolean housesKeepUnpaid(int version, List<Long> houses, LongFunction<Optional<Keyring>> keysOf) {
            return version >= ProtocolVersions.FOURTH
                    && houses.stream()
                                    .flatMap(house -> keysOf.apply(house).stream())
                                    .map(ring -> new Keyring(
                                            ring.threshold(),
                                            ring.keys().stream().sorted().toList()))
                                    .distinct()
                                    .count()
                            <= 1;
        }

        /** The exact sum of the positions, which must be zero. */
        public BigInteger imbalance() {
            return positions.stream()
                    .map(position -> BigInteger.valueOf(position.amount()))
                    .reduce(BigInteger.ZERO, BigInteger::add);
        }

        @Override
        public int version() {
            return ProtocolVersions.THIRD;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).i64(house).u16(positions.size()).each(positions);
        }
    }

    /** An operation by which an issuer uses one of its {@link IssuerPowers}. The issuer signs, and no money moves. */
    sealed interface IssuerControl extends Operation {
        AssetId asset();

        @Override
        default int version() {
            return ProtocolVersions.THIRD;
        }
    }

    /** Says whether other members need the issuer's consent to open accounts. It changes nothing for those that are open. */
    record SetRestricted(AssetId asset, boolean restricted) implements IssuerControl {
        private static final int TAG = 12;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).flag(restricted);
        }
    }

    /** Gives or withdraws consent to all of another member's accounts in the asset, present and future. */
    record SetMemberConsent(AssetId asset, int member, Consent consent) implements IssuerControl {
        private static final int TAG = 13;

        public SetMemberConsent {
            MalformedException.require(member >= 0 && member <= 0xffff, "a member's number is 0 to 65,535");
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).u16(member).put(consent);
        }
    }

    /** Withdraws consent to one account, which may then pay but not be paid, or gives it again. */
    record SetAccountConsent(AssetId asset, long account, Consent consent) implements IssuerControl {
        private static final int TAG = 14;

        public SetAccountConsent {
            MalformedException.require(consent != Consent.UNSET, "consent to an account is given or withdrawn");
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).i64(account).put(consent);
        }
    }

    /** Freezes or thaws the money in an account, whatever status the account's member has set. */
    record SetIssuerFreeze(AssetId asset, long account, boolean frozen) implements IssuerControl {
        private static final int TAG = 15;

        @Override
        public void write(LayoutWriter out) {
            out.u8(TAG).put(asset).i64(account).flag(frozen);
        }
    }
}
