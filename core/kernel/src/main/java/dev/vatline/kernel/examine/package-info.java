/**
 * What an operator can ask about a kernel's rows, and the facts that come back.
 *
 * <ul>
 *   <li>Answering a query changes no row.
 *   <li>A query reads one bounded page, and says where to go on.
 *   <li>Facts from different pages or kernels are from different moments, unless they come from a cut.
 * </ul>
 */
package dev.vatline.kernel.examine;
