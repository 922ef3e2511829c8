/**
 * Lists of records, such as a member's accounts. A Merkle proof shows that a listed record is true, but only the whole
 * register could show that none was left out. So executors search their own registers and sign the keys that they find.
 * More than a third of them must sign the same keys, as for a state root, and the records then come with a Merkle proof.
 */
@NullMarked
package granary.protocol.list;

import org.jspecify.annotations.NullMarked;
