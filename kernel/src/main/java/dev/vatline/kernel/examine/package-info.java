/** What an operator can ask about a kernel's rows, and the facts that come back. */
package dev.vatline.kernel.examine;
