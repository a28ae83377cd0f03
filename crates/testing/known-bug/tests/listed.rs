//! Holds the README, the manual, the journal and the tests to one list of open bugs.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

fn project(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// Each piece of `text` that lies between `before` and the next `after`.
fn between(text: &str, before: &str, after: &str) -> BTreeSet<String> {
    text.split(before).skip(1).filter_map(|rest| Some(rest.split_once(after)?.0.to_owned())).collect()
}

/// The entries in a folder of the journal for whose text `is_wanted` holds.
fn entries(folder: &str, is_wanted: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let paths = fs::read_dir(project("journal").join(folder)).unwrap().map(|entry| entry.unwrap().path());
    let entry = |path: PathBuf| {
        let name = path.file_stem()?.to_str()?;
        (name != "README" && is_wanted(&fs::read_to_string(&path).unwrap())).then(|| name.to_owned())
    };
    paths.filter_map(entry).collect()
}

fn open_bugs() -> BTreeSet<String> {
    entries("open-bugs", |_| true)
}

/// The faults that no fix can cover.
fn limits() -> BTreeSet<String> {
    entries("limits", |_| true)
}

/// The bugs that the tests at or below `path` are marked with.
fn marked(path: &Path) -> BTreeSet<String> {
    if path.is_dir() && !path.ends_with("known-bug") && !path.ends_with("target") {
        return fs::read_dir(path).unwrap().flat_map(|entry| marked(&entry.unwrap().path())).collect();
    }
    if !path.extension().is_some_and(|it| it == "rs" || it == "py") {
        return BTreeSet::new();
    }
    let code: String = fs::read_to_string(path).unwrap().split_whitespace().collect();
    &between(&code, "known_bug(\"", "\"") | &between(&code, "known_bug_async(\"", "\"")
}

/// The bugs that have a script of their name.
fn scripted() -> BTreeSet<String> {
    let files = fs::read_dir(project("tests/open-bugs")).unwrap().map(|it| it.unwrap().file_name());
    files
        .filter_map(|it| Some(it.to_str()?.strip_suffix(".py")?.to_owned()))
        .filter(|it| it != "run")
        .collect()
}

fn untested() -> BTreeSet<String> {
    entries("open-bugs", |entry| entry.contains("- **Test:** None yet."))
}

/// The open bugs and limits to which `text` links.
fn linked(text: &str) -> BTreeSet<String> {
    &between(text, "journal/open-bugs/", ".md)") | &between(text, "journal/limits/", ".md)")
}

/// Each section of a page, as its heading and its text.
fn sections(page: &str) -> Vec<(String, String)> {
    let text = fs::read_to_string(project(page)).unwrap();
    let parts = text.split("\n## ").skip(1).map(|section| section.split_once('\n').unwrap());
    parts.map(|(heading, text)| (heading.to_owned(), text.to_owned())).collect()
}

#[track_caller]
fn assert_same(found: &BTreeSet<String>, wanted: &BTreeSet<String>) {
    assert!(found == wanted, "missing: {:?}, and too many: {:?}", wanted - found, found - wanted);
}

#[test]
fn each_open_bug_and_limit_has_a_test_that_is_expected_to_fail_or_says_that_it_has_none() {
    let tests = ["crates", "sdk/python/tests"].map(project);
    let tested = tests.iter().flat_map(|it| marked(it)).chain(scripted()).collect();
    assert_same(&tested, &(&(&open_bugs() | &limits()) - &untested()));
}

#[test]
fn the_known_issues_are_exactly_the_open_bugs_and_limits() {
    let page = fs::read_to_string(project("docs/known-issues.md")).unwrap();
    assert_same(&linked(&page), &(&open_bugs() | &limits()));
    let said_to_be_untested = page.lines().filter(|line| line.ends_with("*No test yet.*"));
    assert_same(&said_to_be_untested.flat_map(linked).collect(), &untested());
}

#[test]
fn the_readme_names_each_grave_bug_and_each_cause_of_the_others() {
    const GRAVE: [&str; 3] = ["Lost data", "Wrong answers", "Security"];
    let (_, readme) =
        sections("README.md").into_iter().find(|(heading, _)| heading == "Known issues").unwrap();
    let (grave, others): (Vec<_>, Vec<_>) =
        sections("docs/known-issues.md").into_iter().partition(|(heading, _)| GRAVE.contains(&&**heading));
    assert_eq!(grave.len(), GRAVE.len());
    assert_same(&linked(&readme), &grave.iter().flat_map(|(_, text)| linked(text)).collect());
    let anchors = others.iter().map(|(heading, _)| heading.to_lowercase().replace(',', "").replace(' ', "-"));
    assert_same(&between(&readme, "(docs/known-issues.md#", ")"), &anchors.collect());
}

#[test]
fn the_fault_model_lists_exactly_the_limits() {
    let page = fs::read_to_string(project("docs/guarantees.md")).unwrap();
    let section = between(&page, "\n### Outside the fault model\n", "\n## ").pop_first().unwrap();
    assert_eq!(between(&section, "(../journal/limits/", ".md)"), limits());
}

#[test]
fn a_bug_is_filed_as_open_exactly_if_its_entry_says_so() {
    let is_open = |entry: &str| entry.contains("- **Still open:**");
    assert_eq!(entries("open-bugs", is_open), open_bugs());
    assert_eq!(entries("fixed-bugs", is_open), BTreeSet::new());
}

#[test]
fn each_index_lists_every_entry() {
    for folder in ["decisions", "open-bugs", "limits", "fixed-bugs", "retired"] {
        let index = fs::read_to_string(project("journal").join(folder).join("README.md")).unwrap();
        let listed = index.lines().flat_map(|line| between(line, "](", ".md)")).collect::<BTreeSet<_>>();
        assert_eq!(listed, entries(folder, |_| true), "run scripts/index-journal");
    }
}
