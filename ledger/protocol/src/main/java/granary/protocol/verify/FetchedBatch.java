package granary.protocol.verify;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.SignedHeader;
import java.util.List;

/** A batch's signed header, with just enough distinct pieces of it. */
public record FetchedBatch(SignedHeader signed, List<Verified<Piece>> pieces) {}
