/**
 * Moves the rows of closed history out of an orderer's or an executor's database, into immutable files.
 *
 * <p>A {@code RowLayout} assigns the keys of some tables to numbered files. The layer reads through a {@code TieredDisk}, and
 * so need not know where a row is. {@code ClosedHistory} files what has closed, scrubs everything, and has the layer fetch again
 * what is damaged. Fetched rows go into the database, and are then filed with the sound rows of the damaged file.
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>A file counts only once the database's {@code FileCatalogue} lists it. So a lost or restored database describes itself
 *       truly, and a listed file that is missing is a loss, never an absence of rows.
 *   <li>One write lists a file and deletes its rows. It follows the file's sync, and a check of what was read back.
 *   <li>A row below a floor is never read as absent, unless its readers draw no conclusion from that.
 *   <li>A damaged file stays, and its sound rows are read, until its replacement is durable.
 * </ul>
 */
@NullMarked
package granary.protocol.rows;

import org.jspecify.annotations.NullMarked;
