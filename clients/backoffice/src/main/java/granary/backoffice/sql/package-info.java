/**
 * Keeps a member's verified feed in PostgreSQL. The follower has no state of its own. The invariant is the database's: the table of entries
 * holds exactly those numbered below the cursor, because one statement moves the cursor and adds the entries, and does neither unless the
 * cursor is where the entries begin. So either side may be killed, the database may be restored, and followers may race.
 */
@NullMarked
package granary.backoffice.sql;

import org.jspecify.annotations.NullMarked;
