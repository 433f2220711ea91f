//! A workload's result, as a table and as JSON.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

const FAILURES_SHOWN: usize = 20;

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub table: String,
    pub json: serde_json::Value,
    /// No error, hang, stale read or wrong byte, but for those that a fault's victim is allowed.
    pub ok: bool,
}

impl Report {
    pub fn new(workload: &str, figures: &(impl Serialize + Display), failures: &[String]) -> Report {
        let (ok, shown) = (failures.is_empty(), &failures[..failures.len().min(FAILURES_SHOWN)]);
        let mut json = serde_json::json!(figures);
        json["workload"] = workload.into();
        json["ok"] = ok.into();
        json["failure_count"] = failures.len().into();
        json["failures"] = shown.into();
        let verdict = if ok {
            "ok: no errors, and every byte read was right".into()
        } else {
            format!("FAILED, {} times:\n  {}", failures.len(), shown.join("\n  "))
        };
        Report { table: format!("{figures}{verdict}"), json, ok }
    }
}
