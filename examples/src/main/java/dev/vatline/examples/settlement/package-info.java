/** Accounts, banks and a ledger, which pay each other through pipelined calls. */
package dev.vatline.examples.settlement;
