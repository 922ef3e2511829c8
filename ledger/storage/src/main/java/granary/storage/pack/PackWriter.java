package granary.storage.pack;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.stripe.StripeManifest;
import granary.storage.store.BatchKey;
import granary.storage.store.StoredPiece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes one volume's drafts, checks them and publishes them. Every method runs as a task, one at a time, and in this order:
 * {@link #append} for each stripe, {@link #sync}, {@link #checkNext} for each stripe, and {@link #publish}.
 */
final class PackWriter {
    enum Outcome {
        DONE,
        /** The volume is no longer known to be closed, or has kept others waiting for too long. */
        ABANDONED,
        /** A file that is there cannot be opened, and may be sound. */
        UNAVAILABLE,
        NO_ROOM,
        /** The device did not keep what it was given. */
        TORN,
        /** What was read back has sound checksums, and is not what the chain names. */
        WRONG
    }

    /** What reading a stripe back must give: the hash of each batch's id and whether it has no piece, in the chain's order. */
    private record Written(PackHead.StripeEntry entry, Hash contents) {}

    private record WrittenManifest(ManifestPlace place, int bytes, Hash hash) {}

    private final Packs packs;
    private final long volume;
    private final List<Written> stripes = new ArrayList<>();
    private final DraftAndOld pack;
    private final DraftAndOld proofs;
    private final DraftAndOld manifests;
    private final List<WrittenManifest> manifested = new ArrayList<>();
    private long manifestsBytes;
    private @Nullable BlockHeader first;
    private @Nullable BlockHeader last;
    private int checked;

    PackWriter(Packs packs, long volume) {
        this.packs = packs;
        this.volume = volume;
        pack = new DraftAndOld(Packs.PACK);
        proofs = new DraftAndOld(Packs.PROOFS);
        manifests = new DraftAndOld(Packs.MANIFESTS);
    }

    /** Either every stripe's share has a manifest, or none has. */
    Outcome append(Stripe stripe, StripeShare share) {
        List<StoredPiece> holdings = share.holdings();
        if (stripes.isEmpty() && !(pack.mayReplace() && proofs.mayReplace() && manifests.mayReplace())) {
            return Outcome.UNAVAILABLE;
        }
        StripeFiles.Encoded encoded = StripeFiles.encode(stripe, holdings, packs.code, packs.seat);
        if (!packs.files.hasRoomFor(
                (long) encoded.shard().length() + encoded.proofs().length())) {
            return Outcome.NO_ROOM;
        }
        pack.draft().append(encoded.shard().array());
        proofs.draft().append(encoded.proofs().array());
        if (share.manifest() != null) {
            appendManifest(share.manifest(), share.odd());
        }
        var contents = new LayoutWriter();
        List<BatchHeader> named = stripe.batches();
        for (int place = 0; place < named.size(); place++) {
            contents.put(named.get(place).id())
                    .flag(holdings.get(place).pieces().isEmpty());
        }
        stripes.add(new Written(encoded.entry(), HashDomain.LEAF.hash(contents.toArray())));
        first = stripe.first();
        last = last == null ? stripe.last() : last;
        return Outcome.DONE;
    }

    Outcome sync() {
        pack.sync();
        proofs.sync();
        if (hasManifests()) {
            manifests.draft().append(table());
            manifests.sync();
        }
        return Outcome.DONE;
    }

    boolean hasManifests() {
        return !manifested.isEmpty();
    }

    boolean isChecked() {
        return checked == stripes.size();
    }

    /** Reads the next stripe back as a reader would: each batch that the chain names is looked up, and checked against its root. */
    Outcome checkNext() {
        Written stripe = stripes.get(checked++);
        PackHead.StripeEntry entry = stripe.entry();
        var files = new StripeFiles(pack.readBack(), pack.offset, proofs.readBack(), proofs.offset, entry.batches());
        try {
            byte[] shard = pack.next(entry.shardBytes());
            boolean right = HashDomain.LEAF.hash(shard).equals(entry.shardHash())
                    && (!hasManifests() || matchesManifest(checked - 1, shard));
            var contents = new LayoutWriter();
            for (StoredPiece holding : files.all(proofs.next(entry.proofsBytes()), packs.code, packs.seat)) {
                BatchKey key = holding.key();
                contents.put(key.batch()).flag(holding.pieces().isEmpty() || !files.lists(key));
            }
            right &= HashDomain.LEAF.hash(contents.toArray()).equals(stripe.contents());
            if (isChecked()) {
                byte[] trailer = head().trailer();
                right &= Arrays.equals(pack.next(trailer.length), trailer)
                        && Arrays.equals(proofs.next(trailer.length), trailer)
                        && (!hasManifests()
                                || (Arrays.equals(manifests.next(table().length), table())
                                        && Arrays.equals(manifests.next(trailer.length), trailer)));
            }
            return right ? Outcome.DONE : Outcome.WRONG;
        } catch (StripeFiles.DamagedPartException _) {
            return Outcome.TORN;
        } catch (MalformedException _) {
            return Outcome.WRONG;
        }
    }

    /** The proofs go first. New ones may stand in for a piece of the old pack, while old ones could name a piece that the new pack lacks. So old proofs are replaced even where none are needed. */
    Outcome publish(boolean mayLackProofs) {
        if (hasManifests()) {
            manifests.publish();
        }
        if (!(mayLackProofs && hasManifests()) || proofs.old != null) {
            proofs.publish();
        }
        pack.publish();
        return Outcome.DONE;
    }

    /** Deletes what has not been published. */
    Outcome close() {
        pack.close();
        proofs.close();
        manifests.close();
        return Outcome.DONE;
    }

    PackHead head() {
        return new PackHead(
                packs.network,
                packs.seat,
                volume,
                Objects.requireNonNull(first),
                Objects.requireNonNull(last),
                stripes.stream().map(Written::entry).toList());
    }

    private void appendManifest(StripeManifest manifest, List<StoredPiece> odd) {
        byte[] encoded = manifest.encode();
        byte[] part =
                new LayoutWriter().raw(encoded).raw(StripeFiles.standalone(odd)).toArray();
        manifests.draft().append(part);
        manifested.add(new WrittenManifest(
                new ManifestPlace(manifestsBytes, encoded.length, odd.size()),
                part.length,
                HashDomain.LEAF.hash(part)));
        manifestsBytes += part.length;
    }

    /** Reads the stripe's manifest back as a server would, and compares the shard with it as a reader would. */
    private boolean matchesManifest(int stripe, byte[] shard) {
        WrittenManifest written = manifested.get(stripe);
        return HashDomain.LEAF.hash(manifests.next(written.bytes())).equals(written.hash())
                && written.place()
                        .manifestIn(manifests.readBack())
                        .matches(packs.seat, Bytes.wrap(shard), false, packs.code);
    }

    private byte[] table() {
        return new LayoutWriter()
                .each(manifested.stream().map(WrittenManifest::place).toList())
                .toArray();
    }

    /** A draft, and the file that it would replace. That stays if it proves to be the same, so damage costs only the file that has it. */
    private final class DraftAndOld {
        private final ImmutableFiles.Name name;
        private ImmutableFiles.@Nullable Draft draft;
        private ImmutableFiles.@Nullable Reader readBack;
        private ImmutableFiles.@Nullable Reader old;
        private boolean oldIsSame;
        private long offset;

        DraftAndOld(String kind) {
            name = new ImmutableFiles.Name(kind, volume);
        }

        boolean mayReplace() {
            try (ImmutableFiles.Reader present = packs.files.open(name)) {
                return present == null || present.isAvailable();
            }
        }

        ImmutableFiles.Draft draft() {
            if (draft == null) {
                draft = packs.files.create(name);
            }
            return draft;
        }

        void sync() {
            draft().append(head().trailer());
            readBack = draft().sync();
            old = packs.files.open(name);
            oldIsSame = old != null && old.length() == readBack.length();
        }

        ImmutableFiles.Reader readBack() {
            return Objects.requireNonNull(readBack);
        }

        byte[] next(int length) {
            byte[] bytes = StripeFiles.sound(readBack(), offset, length);
            oldIsSame = oldIsSame && old != null && Arrays.equals(old.read(offset, length), bytes);
            offset += length;
            return bytes;
        }

        void publish() {
            // The old file may have been deleted since it was opened.
            if (!oldIsSame
                    || packs.files.numbers(name.kind(), volume, volume + 1).isEmpty()) {
                draft().publish();
            }
        }

        void close() {
            Optional.ofNullable(readBack).ifPresent(ImmutableFiles.Reader::close);
            Optional.ofNullable(old).ifPresent(ImmutableFiles.Reader::close);
            Optional.ofNullable(draft).ifPresent(ImmutableFiles.Draft::discard);
        }
    }
}
